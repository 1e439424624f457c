# A slow half of the clocks still took the date back after some restarts

**Found by** a developer (a model), reviewing [the fix for an even split](../time/half-the-clocks-take-the-date-back.md). It is fixed.

**How it shows.** Two of four regionals are an hour slow, and the date stays right. Then every node restarts; or the slow two and a group's owner do, while a right one goes unheard for over 2 s. The date goes back by the hour, and so does a strict group's `Now`.
By the same rule, with more than eight regionals a node goes by the slow ones wherever they are most of those that it reads. No test shows that.

**Cause.** Only running nodes remember which half the date went by. With no such word a node takes the earlier half, since the later one would end keys for good if it were wrong. And a clock that isn't heard has no vote, so two of three are a majority.

**Tried, on paper.**

- The correction that each node keeps on disk tells which half was right, but only if no clock has changed since, and a boot is when clocks change. The nodes would also have to compare those corrections.
- An unheard regional could count for the agreed time for good. That time would then rest on itself, and drift with each reading's error.
- A group could wait while half of the raw clocks show its time. That [stopped every group](../time/time-goes-back-after-jump-ahead.md) for the length of the error.

**What avoids it.** Put a slow clock right before restarting regionals.

**Tests.** `TestHalfOfTheClocksTakeNoTimeBackAfterAPowerCut` and `TestHalfOfTheClocksTakeNoTimeBackBesideOneThatIsUnheard`, which were expected to fail.

**Fix.** [A floor](../../decisions/bounded-and-causal/cluster-time.md). The correction that we had thought of storing rests on a clock, and a boot spoils it. The time itself needs no clock to be right: one that shows less is wrong.
Nodes also take the regionals' time, and no median of their own. The two tests are now the stories "the power is cut, and half of the regionals boot with slow clocks" and "…beside one that is unheard".
