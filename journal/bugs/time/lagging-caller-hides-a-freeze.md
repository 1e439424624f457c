# A clock that has missed the same time as a frozen node hides the freeze

**Narrowed, and still open.** Found by an independent tester (a model), who named it as what the fix of [a wider bug](frozen-copy-passes-bound.md) would leave.

**How it shows.** A node is frozen with all its clocks. Before it has heard a peer's time, a caller comes whose clock lags by the length of the freeze, to within about two seconds. A bounded read then passes its bound, and a key that the caller sets ends early. By reading, so does one from a caller with no time, if the edge and the regional that answer as witnesses were frozen too.

**Cause.** The node sees exactly what it would if nothing had been frozen.

**What was mended.** A node used to learn the time only from the answers to its own probes, which go out every 250 ms, or every second at rest. Now a peer that has found it silent for a second tells the time in its own probes (version 7), and sends one as soon as it hears from the node.
A regional's word puts the node in doubt. An edge's makes every caller's time count as none until a poll has ended. So the window is a round trip or two, and none if a probe is waiting as the node wakes.
The story "an owner wakes from a freeze, is probed, and sets a key for a caller that lags by as much" holds that, with its mutant.

**What was tried for the rest.**

| way | outcome |
| --- | --- |
| Every write that uses the time awaits witnesses | Built, and taken out. In the simulator's near city the median such write took 16.8 ms in place of 6.5, of the 30 that a call has. Every update of presence is one |
| Voters refuse an update whose time is old | Not built. The owner has stored the write by then, so it may still be chosen, and a retry is answered from its record. A delayed update looks the same |
| The owner moves the ends on once it has leapt | Not built. The write has committed, so another voter may already have ended its key |

For a bounded read only a round trip would do, and it would then be a strict one.

**Test.** `TestAFrozenCopyKeepsItsBoundForACallerThatLagsByTheFreeze` is expected to fail.
