# A takeover and a crash leave a backstop behind

**Open.** **Found by** an independent tester (a model), working on the fixes to restores and disks.

**How it shows.** A backstop's regional is down during a write. Four seconds later a read has another voter take the group over, and that voter is killed at once. When all are back, 4 of 30 backstops lack the write. With 4 s between the takeover and the kill, none does.

**Cause,** by reading. The old owner drops its debt once another node has written, since that one stores its own. But the new owner stores a debt lazily, and only once it has given the backstop up.

**What was tried.** The same steps in the simulator, with one group, and with the backstop crashed or only sent no updates. The bug didn't show there, so the cause is not confirmed.

**To try.** Store a debt to each replica that is behind in the batch of a takeover's first write.

**Test.** `known-issues/takeover-and-crash-forgive-a-debt` is expected to fail.
