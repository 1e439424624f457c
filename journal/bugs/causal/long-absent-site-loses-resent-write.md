# A group that had outlasted a site lost its write when that was sent again

**Found by** a developer (a model), as what [the fix for busy groups](busy-group-refuses-resent-local-write.md) left.

**How it showed.** A site took a `local` write, stayed out for over 200,000 of its group's writes, and lost its disk. The client's resend got 410, and the client let go of the last copy.

**Cause.** The group has had to forget IDs of that age. So it can't run the resend, which may be a repeat.

**Fix.** A resend's receipts now travel to the owner. If none names a write that the group has had, the owner [keeps](../../decisions/bounded-and-causal/kept-writes.md) the call before it answers 410, as it would have kept the site's copy. The write then [waits for an operator](long-absent-sites-writes-await-operator.md). A cut-off site leaves such a resend to the owner.

**Test.** The story "a site stays out until its group has forgotten requests, and loses its disk", and `TestAGroupThatHasOutlastedASiteKeepsAsManyResendsAsThatCouldHold`.

**Cost.** Cluster version 7. Receipts weren't signed, so a stream took only as many resends as its site could have held, which is 16 MiB. A player [could use that up](../security/false-receipts-crowd-out-resends.md).
