# False receipts used up the room for resent local writes

**Fixed, but for writes from before an upgrade. Found by** a developer (a model), as what [keeping late resends](../causal/long-absent-site-loses-resent-write.md) left.

**How it showed.** A site with local writes was lost or long absent. A player who may write to the group sent 16 MiB of calls under old IDs, with receipts that it had made up. They were kept, and listed under its name. True resends that couldn't run then only got their refusal, and were lost with the site's disk.

**Cause.** Receipts weren't signed, and a group can't keep calls without limit.

**Fix.** A site signs each receipt, for its position, ID, player, method and argument. The key is its stream's nonce, which the owner has and no player learns. A signed resend is always kept: a site signs no more than it can hold. Only the others share the 16 MiB.

**What we got wrong.** We thought that a signature needs a new format of tokens, which earlier Go clients couldn't parse. It travels as a position in a stream that can't exist.

**Test.** The story "a lost site's write is sent again after a flood of false receipts", with a mutant.

**Cost.** Cluster version 7. A `local` answer takes an HMAC, and its token about 19 bytes more. The end of a lost stream stores 8 more.

**What is left.** A site signs nothing until it has heard of version 7, so its earlier receipts can still be crowded out. No fix exists for those that an earlier release gave: they hold nothing that a player can't make up, so the owner can't tell a true one from a false one, and can't keep all. A limit for each player would refuse an honest one who made most of a site's writes.
That doesn't cover a site that runs this release before the upgrade is finished. Signing there has not been tried. `TestFalseReceiptsLeaveRoomForOneOfAnEarlierRelease` was expected to fail.

**Ended.** The writes at a cut-off site that this needs were [removed](../../decisions/bounded-and-causal/leftover-writes.md). `TestACutOffSiteTakesNoWriteThatCouldGoWrong` demands their refusal.
