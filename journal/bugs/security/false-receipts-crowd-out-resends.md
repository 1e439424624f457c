# False receipts use up the room for resent local writes

**Open. Found by** a developer (a model), as what [keeping late resends](../causal/long-absent-site-loses-resent-write.md) left.

**How it shows.** A site with local writes is lost or long absent. A player who may write to the group sends 16 MiB of calls under old IDs, with receipts that it has made up. They are kept, and listed under its name. True resends that can't run then only get their refusal, and are lost if the site's disk is.

**Cause.** Receipts aren't signed, and a group can't keep calls without limit.

**Options.** A limit for each player would refuse an honest one who made most of a site's writes. A site could sign its receipts, but that takes a new format of tokens, which earlier Go clients parse. Not built.

**Test.** `TestFalseReceiptsLeaveRoomForATrueOne` is expected to fail.
