# A clock that has missed the same time as a frozen node hides the freeze

**Found by** an independent tester (a model), who named it as what the fix of [a wider bug](frozen-copy-passes-bound.md) would leave.

**How it shows.** A node is frozen with all its clocks. Before it has heard a peer's time, a caller comes whose clock lags by the length of the freeze, to within about two seconds. A bounded read then passes its bound. By reading, a key that such a caller sets ends early; and so does one from a caller with no time, if the edge and the regional that answer as witnesses were frozen too.

**Cause.** The node sees exactly what it would if nothing had been frozen.

**Why it is open.** Only a round trip on every call would show it, and a bounded read would then cost what a strict one does. Writes make that trip anyway: a voter could refuse an update whose time is far behind its own. That has not been tried.

**Test.** `TestAFrozenCopyKeepsItsBoundForACallerThatLagsByTheFreeze` is expected to fail.
