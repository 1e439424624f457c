# A clock that has missed the same time as a frozen node hides the freeze

**Fixed for writes, unless their witness was frozen too. That, and bounded reads in a cut, rest on an assumption. A bounded read at a copy with a peer in reach is an open wrong answer,** since nothing shows that it has no fix. Found by an independent tester (a model), who named it as what the fix of [a wider bug](frozen-copy-passes-bound.md) would leave.

**How it showed.** A node is frozen with all its clocks. Before it has heard a peer's time, a caller comes whose clock lags by the length of the freeze, to within about two seconds. A bounded read then passes its bound, and a key that the caller set ended early.

**Cause.** The node sees exactly what it would if nothing had been frozen, and took its caller's clock as witness enough.

**First fix.** A peer that has found a node silent for a second tells the time in its own probes (version 7), and sends one as soon as it hears from the node.
A regional's word puts the node in doubt. An edge's makes every caller's time count as none until a poll has ended. So the window is a round trip or two, and none if a probe is waiting as the node wakes.

**Second fix** (`clustertime/corroboration.go`). Every write that uses the time needs another node's clock too, read after the call came. A forwarded write has its entry's, at no cost, unless that entry is in doubt. For any other the node asks its two nearest peers, and goes on when one agrees. A [cut-off site](cut-off-site-falls-behind.md) has none to ask.

**Cost.** Such a write waits for the shortest round trip, and runs twice. These are single runs of 20 s at 700 calls/s, on four cores of a shared machine. Every update of presence uses the time.

| witness | `far-12`, `flaky`: median update, ms | updates on time, % | all calls on time, % | `far-12-dense-2ms`, `steady`: median update, ms |
| --- | --- | --- | --- | --- |
| none, as before | 21.4 | 99.7 | 99.67 | 20.7 |
| the nearest node, as now | 22.7 | 98.9 | 99.57 | 22.2 |
| the nearest of another domain | 28.9 | 70.0 | 94.53 | 24.3 |

**Third fix.** A new client took its time from its first entry, so it lagged by exactly that entry's freeze. It now [sends none until two nodes have told it](../../decisions/clients/clients-in-a-cut.md#a-new-clients-time).

**What else was tried or weighed.**

| way | outcome |
| --- | --- |
| An edge and a regional witness every write | Built, and taken out. In the simulator's near city a write took 16.8 ms in place of 6.5. In a far city the radio and a regional's round trip alone take 32 ms |
| Voters refuse an update whose time is old | Not built. The owner has stored the write by then, so it may still be chosen, and a retry is answered from its record |
| The owner holds only the answer, and moves the ends if it must leap | Not built. The write has committed, so another owner may end its key and answer the retry |

**What has no fix for writes.** Say that a write is acknowledged once some nodes have agreed. Freeze just those beforehand, and let the caller lag by as much. They see what they would with no freeze, so they acknowledge it again. Only the word of every node rules that out, as long as one ran on, and to await it refuses all such writes while any edge is out. Witnesses beyond the nearest narrow the case, but miss the 30 ms wholesale, as above.

**Bounded reads.** A cut-off copy that was frozen sees what one does that has only just been cut off, which must serve until its bound has passed. That has no fix.
A copy with a peer in reach could await a witness, as a write does. We tried that in the simulator, with one take of each story, and didn't keep it.
The bug still showed, and we didn't trace why. One read took 5.6 ms in place of 1. Another, within its bound at a cut-off copy, waited 5 s and was refused.
Any fix must cost every read at a copy a round trip. Until a frame comes that was sent after the call, a copy that has just woken sees all that one does which never stopped, and frames from before the freeze may still be queued. That is the cost that a copy exists to save, so we have left it.

**Tests.** The story "an owner wakes from a freeze, and at once sets a key for a caller that lags by as much", the two after it, and two mutants. `TestAFrozenCopyKeepsItsBoundForACallerThatLagsByTheFreeze` is expected to fail. So are `TestAFrozenCopyInReachKeepsItsBoundForACallerThatLagsByTheFreeze` and `TestAKeyLastsThoughItsWitnessWasFrozenToo`.
