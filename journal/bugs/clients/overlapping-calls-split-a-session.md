# Calls that overlapped as a cut began left a session that no entry serves

**Found by** a developer (a model), as hundreds of `session_behind` in [a crowd's run](../../decisions/overload/crowd-in-an-outage.md).

**How it shows.** We played `flaky`, seed 42001, on four cores. At 3,000 calls a second no call was refused. At 13,000, far past what those cores take, 384 of 397,446 got `session_behind`, and 507 with the fourth release. Nearly all came in the 15 s after one edge began to answer `local`.

**Cause.** We followed five of those clients' writes. Each had calls open on both sides as the cut began, and took a `local` answer. Two also took one from outside. We didn't follow reads, and infer that the others did so by a read.
One token then names a commit that the cut-off site lacks, and the other names that site's unsaved writes, other players' among them. No entry has both until the cut ends. A slow cluster makes a client's calls overlap more.

**Wrong guess.** That the client stayed tied to the site. It tries every entry.

**Fix.** A client drops the second of two such answers, and repeats that call on the first one's side. We had refused that while sites kept logs, since one request that ran on both sides of a cut [sent readers back](../causal/reader-goes-back-beside-a-retried-put.md). Both runs now have one stamp.
A write that only the owner runs may be the second answer. Its repeat is then refused at the site, and it ends with its outcome unknown, though the session goes on being served.

**Test.** `TestCallsThatOverlapAsACutBeginsLeaveASessionThatSomeEntryServes`, and the conformance story "answers from both sides of a cut leave a session that one side serves".
