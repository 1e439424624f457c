# A bounded read showed a key as ended, and the next owner renewed it in time

**Found by** an independent tester (a model), working on the core, with a record of clients' requests.

**How it showed.** A read said that a flag was free. The group moved to a node whose clock was 100 ms behind, where a write found the flag held and renewed it.

**Cause.** An owner stored the time that a bounded write had seen, but not a bounded read's.

**Fix.** It stores that of a read which may have met an end too. Such a read waited for a quorum already.

**Test.** The story "a bounded group leaves an owner whose clock is ahead, after a read of a key that has ended".
