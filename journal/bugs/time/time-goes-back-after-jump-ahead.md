# A strict group's time went back after the cluster's clock had gone ahead

**Fixed.** Found by the simulator's lottery, in seeds 2450, 28022442, 28022575, 4312001603 and 4312004431.

**How it showed.** Slow regionals' clocks are put right. A strict group changes owner in the next seconds, and its `Now` goes back by 16 to 48 s. In seed 2450 a key that had been shown as ended was back.

**Cause.** Each node reads the regionals' clocks in rotation, so nodes follow a jump seconds apart. The group went from one that had followed to one that hadn't. That one found the group's time over 3 s beyond its own, and took it that the cluster's clock had gone back.

**Fix.** Before a strict or bounded group's time goes back, its owner reads the regionals' clocks again (`liveness/recheck.go`). Calls and due work wait meanwhile. It needs half of the clocks, and waits up to 2 s for the others that are up. If a [holdout](wrong-clocks-end-keys.md) keeps the time back, it needs that one's answer too, until the holdout has been silent for a minute.

**Wrong guess.** The first try skipped regionals that were out of reach, and gave up after 2 s. A node that had just been cut off from all of them then went back at once.

**Tests.** The stories in `recheck_test.go`, and the mutant "a group goes back by old readings of the clocks".

**A check that was replaced.** In seed 28005208 the cluster's clock was 6.6 s ahead and was truly put back, which the promise allows for. The lottery began before every node had heard. Now, only in a run where two regionals' clocks were over 3 s ahead, a call that begins while some node still goes by such a time sets no floor for later calls. All other calls are checked as before.

**A gap that a story then showed.** Two of four regionals fall 3 to 10 s behind. Each of the four then goes by its own clock, so a group that moved to a slow one went back by that much, though the cluster's clock had not.
A group now goes back only if most of the regionals that its owner has read go by an earlier time. While half go by its time it waits, and asks again twice a second. The story is "half of the regionals' clocks fall behind…", with the mutant "a group goes back by half of the clocks".
The first try counted their raw clocks. But when two fall 10 s or more behind, all four settle on the slow time, and every group then waited. That is the cluster's clock going back, as before: in the simulator, two of four that fell 12 or 60 s behind took a strict group's `Now` back by as much, and in some takes it came forward again within half a minute. At 8 s it didn't move. [A later fix](half-the-clocks-take-the-date-back.md) keeps the date.
Holding the group's time still would have served its calls, but with no key ever ending, and each use of the clock would have needed the rule.

**What it doesn't cover.** A node reads eight regionals at most. Where there are more, and so many are wrong that they are most of one node's eight, that node goes by them.

**Cost.** Only for a group whose time is over 3 s beyond its owner's: a round trip to the regionals and a tick. Such a group isn't served while its owner can't hear half of those regionals, or a holdout; nor while those are evenly split and its owner is on the slow side, which lasts until the slow ones are within 3 s of its time: some seconds.
