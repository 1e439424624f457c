# Keys that a frozen edge set as it woke ended at once

**Found by** an independent tester (a model), working on clocks, with real processes.

**How it showed.** An edge was stopped for 25 s together with its monotonic clock. It then acknowledged keys, timers and life spans of 20 s, and all were over two seconds later.

**Cause.** Only the monotonic clock could show a pause. The edge dated those writes by its old time, and its next poll took it past them.

**Fix.** By [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md), a step of the date puts the node in doubt. If the date stood still too, the caller's time or two witnesses show it, and the run is dropped and made again.

**Tests.** The stories "an owner sets a key as it wakes from a freeze…", "a life span begins as its owner wakes from a freeze" and "a cut-off node wakes from a freeze with its date set". Each fails under a mutant that removes its rule.

**Cost.** A write that uses the time and brings none waits for a round trip to a regional. [One case is left](lagging-caller-hides-a-freeze.md).
