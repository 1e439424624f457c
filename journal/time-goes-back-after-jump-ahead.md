# A strict group's time went back after the cluster's clock had gone ahead

**Fixed.** Found by the simulator's lottery, in seeds 2450, 28022442, 28022575, 4312001603 and 4312004431.

**How it showed.** Slow regionals' clocks are put right. A strict group changes owner in the next seconds, and its `Now` goes back by 16 to 48 s. In seed 2450 a key that had been shown as ended was back.

**Cause.** Each node reads the regionals' clocks in rotation, so nodes follow a jump seconds apart. The group went from one that had followed to one that hadn't. That one found the group's time over 3 s beyond its own, and took it that the cluster's clock had gone back.

**Fix.** Before a strict or bounded group's time goes back, its owner reads the regionals' clocks again (`liveness/recheck.go`). Calls and due work wait meanwhile. It needs half of the clocks, and waits up to 2 s for the others that are up. If a [holdout](wrong-clocks-end-keys.md) keeps the time back, it needs that one's answer too, until the holdout has been silent for a minute.

**Wrong guess.** The first try skipped regionals that were out of reach, and gave up after 2 s. A node that had just been cut off from all of them then went back at once.

**Tests.** The stories in `recheck_test.go`, and the mutant "a group goes back by old readings of the clocks".

**A check that was replaced.** In seed 28005208 the cluster's clock was 6.6 s ahead and was truly put back, which the promise allows for. The lottery began before every node had heard. Now, only in a run where two regionals' clocks were over 3 s ahead, a call that begins while some node still goes by such a time sets no floor for later calls. All other calls are checked as before.

**What it doesn't cover.** Nodes that still differ by over 3 s after reading the clocks again, as when two of four regionals are wrong. The cluster then has no one clock, and a group goes by its owner's.

**Cost.** Only for a group whose time is over 3 s beyond its owner's: a round trip to the regionals and a tick. Such a group isn't served while its owner can't hear half of those regionals, or a holdout.
