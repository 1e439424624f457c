# An expired key was alive at the next owner

**Found by** an independent tester (a model), working on the core.

**How it showed.** An edge's clock was 30 ms ahead. A read there showed a key as ended; after a move another read showed it, and a write renewed it.

**Cause.** Clocks that differ by under a second aren't corrected, and a read left no trace of its time.

**Fix.** The header has a `Time`, below which no call runs. A call has *observed* the time if it asked for it, which the sandbox reports, or if it ran while some key may have ended unswept. A write then stores its `Now` there. A strict read or a refusal does so in a write of the header alone, and answers once that has committed. So it holds after a crash as well as a move.

A `Time` more than 3 s beyond the clock was left by a wrong clock, and is [given up](timer-sleeps-after-wrong-clock.md).

**Test.** The two stories "a group leaves an owner whose clock is ahead", by a move or by its death, and their mutants. `TestARunTellsWhetherItHasAskedForTheTime` shows that a plain read observes nothing.

Sending the time along with confirmations would spare the sync, but a voter forgets it in a crash, and an entry's own confirmation is sent before the read runs.

**Cost.** A strict read that asks for `Now` waits for a sync on a quorum, and reads in one millisecond share it. The header grows by 6 bytes in such groups. Its count of moves is 32 bits in memory, to keep a replica within its size class.
