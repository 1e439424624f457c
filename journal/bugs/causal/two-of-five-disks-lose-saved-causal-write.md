# Two disks of five took a saved causal write with them

**Found by** an independent tester (a model), checking a record of clients' requests.

**How it showed.** A causal group had five voters. Two of them, a site and its nearest buddy, lost their disks before the site's writes had reached the owner. Writes with `Saved: yes` were gone: a few with no other fault, and about 60 a group if the two had been cut off together for a second.

**Cause.** A site took one buddy for enough, however many voters its group had. Both releases promised only that, and the promise about two disks of five was later written for all levels.

**Fix.** Among five voters a write needs two buddies, or the quorum. The third buddy stands in for either, if that is late or slow. A site goes by the voters that its copy shows when it answers. What it has called saved stays so when the group gains voters, and is on two disks until it commits.

**Test.** The story "a causal group of five voters loses a site's disk and any other…", and the mutant "one buddy is enough among five voters". The tester's script lost nothing, with the cut and without.

**What failed.** A first draft sent each write to the nearest buddy and then chose a second as before. It never went round the first, and `TestANeighbourThatStallsMakesNoCallLate` failed.

**Cost.** A site of such a group that reaches only one buddy and no quorum now refuses writes, or answers `local` where the function allows. The rest is from two runs of `tagalong demo` each way, on a busy machine, and from the [call's budget](../../decisions/call-cost/call-budget.md):

| | before | after |
| --- | --- | --- |
| median causal write, with the radio | 22.2 and 22.5 ms | 23.9 and 24.1 ms |
| causal writes on time | 98.7 and 99.2% | 95.6 and 95.8% |
| all calls on time | 98.2 and 98.9% | 97.1 and 97.0% |
| frames a call | 2.88 | 3.15 |
| syncs a call | 0.72 | 0.82 |
