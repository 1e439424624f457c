# Strict writes under a removed token committed when a cut healed

**Found by** an independent tester (a model), checking the proof of [a bug with no fix](cut-off-node-takes-ended-tokens.md). The fourth release has it too.

**How it showed.** A server's token was removed while an edge was cut off. Strict writes were sent to that edge, and the cut healed within their timeout. All 80 committed, though 79 were answered 401.

**Cause.** Only the entry checked a token, at admission and at the answer. The owner knew of the removal, but not whose call it had.

**Fix.** From cluster version 7, a call of the admin or a server carries its credential's name and its token's serial. An owner that has a later serial for that name answers 401 before it runs the call, read or write. An owner that is behind refuses nothing, so no call waits for news. A watch carries none, since callers share it: its entry ends it on catching up.

**Not chosen.** To check again at the entry before each attempt. An attempt can leave before the entry has heard, or lie in a connection throughout the cut.

**Test.** `TestNoWriteUnderARemovedTokenCommitsWhenACutHeals` and `TestNoWriteUnderARotatedAdminTokenCommitsWhenACutHeals`. In each, 20 of 20 writes committed before.

**Cost.** About 25 bytes and a lookup in a map for each such call, and a second hash at each check of such a token. Players' calls were [covered later](ended-login-commits-strict-writes.md).
