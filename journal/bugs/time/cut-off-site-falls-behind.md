# A key that a cut-off site set ended early if the site's time had fallen behind

**Fixed, unless the site's machine boots in the cut, the function keeps the date itself, or the write runs again before an upgrade is finished.** Found by the work on [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md), in the simulator.

**How it showed.** A site was frozen with all its clocks during a cut, and then took a local write that set a key. When the cut ended, the key's life was shorter by the freeze. So it was, by up to 10 s, if the cluster had followed its clocks ahead during the cut.

**Cause.** The site has no witness, and the write stores a date.

**Fix** (`copies/time.go`). A local write that sets an end stays at its site until a poll has heard the regionals. Whenever the site's time leaps meanwhile, the write's keys and timers are moved on by as much, but [not an end that an add only found](moved-end-counts-add-in-next-round.md). No other node has seen the write, so the protocol is the same. After a restart of its process, the site measures the leap by its machine's uptime.

On real processes, a key of 20 s that was set after a freeze of 30 s was gone after 8 s. It is now there after 15 s, and gone after 25.

**What we didn't choose.** The owner could run the write again at a later time. But a write from before the freeze might then be refused, as a bid after its auction.

**Cost.** Such writes, and those behind them, reach the owner and the buddies a poll later, or 2 s after the cut if the regionals are silent. While the site doubts its time they stay there.
The site can't tell which writes came before the freeze, so those end late by it. So does a timer that names a date.

**What is left.**

- A date that the function puts in a value or a result can't be moved.
- A site whose machine boots in the cut moves nothing. It can't tell a freeze before the write from a stop after it, and to assume the first would bring ended keys back after every ordinary crash in a cut.

**Why `Now` has no fix.** A site that was frozen sees just what any cut-off site sees. So every fix would refuse all local writes that use the time.

**A freeze and a boot are open.** In one run a cut-off site is frozen for 30 s, sets a key of 20 s, and boots at once. In another it sets the key, is off for 30 s, and boots. The caller brings no time.
The site's disk and uptime are the same in both, and no other node has seen anything. So is its clock: it is right in both, or has missed the 30 s in both, the second time for lack of a battery.
The key must be there in the first run and gone in the second. To refuse it would hold up a group after every ordinary crash in a cut.

We tried counting the whole stop as a freeze after a boot, in the simulator, with one take of each story. Neither test of a boot then shows the bug. But after an ordinary crash in a cut, a key of 20 s is still there at 69 s, so it wasn't kept.

For a boot after the time has followed the clocks ahead, the regionals could keep a record of their steering. That has not been built.

**Before an upgrade is finished.** An independent tester (a model) found that [a second run still keeps its site's lagging time](rerun-keeps-lagging-time.md) at cluster version 6: a key, a counter and a timer of 30 s had ended after 10 s, in 8 of 8 groups.
The owner runs writes again at that version too, but only version 7 carries the site's leap. That bug has [its own entry](rerun-lags-before-upgrade-finish.md), with what was tried. `TestAFrozenSitesKeyOutlivesASecondRunBeforeTheUpgradeIsFinished` was expected to fail.

**Tests.** The stories "a cut-off site sets a key after a freeze of all its clocks", "… after the time has followed the clocks ahead", "… and its process restarts", and three mutants. `TestALocalKeyOutlivesAFreezeAndABootOfItsSite` was expected to fail. So was `TestALocalKeyOutlivesABootOfItsSiteAfterTheTimeHasFollowedTheClocks`.

**Ended.** The writes at a cut-off site that this needs were [removed](../../decisions/bounded-and-causal/leftover-writes.md). `TestACutOffSiteTakesNoWriteThatCouldGoWrong` demands their refusal.
