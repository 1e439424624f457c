# A short cut's vote was believed from any node

**Found by** a review of the design (by a model). It was shown in the simulator only.

**How it showed.** A far entry counts a write's quorum itself. An edge that had no part in the group sent it votes in the followers' names, and the entry answered a write that only the owner held. The directory's shards take short cuts too.

**Cause.** The handler dropped the sender. An ack's and a promise's check it.

**Fix.** A vote counts only from its voter's own node, and for a system group only from a regional.

**Test.** The story "a stolen edge votes in the names of others", with its mutant.
