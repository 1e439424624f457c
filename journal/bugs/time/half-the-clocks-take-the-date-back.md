# Half of the regionals' clocks took the date back

**Fixed,** but for [some restarts](../disks/slow-half-wins-after-restarts.md). Found by a story, written for [an earlier fix](time-goes-back-after-jump-ahead.md).

**How it showed.** Two of four regionals fall 10 s or more behind. Every node then goes by the slow time, and a strict group's `Now` goes back by as much. At 3 to 10 s each regional went by its own clock.

**Cause.** An even number of clocks has two in the middle. An edge took the earlier, and a regional its own. The slow half then looked like holdouts against a jump ahead, so the others followed it.

**Fix.** Three rules, in `clustertime/keeper.go`.

| rule | without it |
| --- | --- |
| Of two clocks in the middle, a node takes the nearer to the time that the regionals go by. If it knows of none, it takes the earlier, which ends no key | The bug |
| For its first 2 s, a node counts each regional that it has yet to read as showing that time | A slow regional restarts, reads one slow clock and one right one, and finds a majority |
| Meanwhile it doesn't offer its own time as agreed | After a power cut, the half that is ahead may be heard first, and would then keep the date |

**Tests.** Three stories in `recheck_test.go`, with a mutant for each rule. The mutant "a group goes back by half of the clocks" has a new story, since the old one no longer splits the nodes.

**Wrong guess.** The second rule's story first demanded only that a node keep the true time once it had had it. Its mutant survived: that node is wrong from its first reading.

**Cost.** A date that is wrong stays so until more than half of the clocks are right, where half were enough to take it back.
