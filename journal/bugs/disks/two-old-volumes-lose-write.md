# Two old volumes lost an acknowledged write

**Found by** the project's own analysis, and then shown on real processes by an independent tester (a model).

**How it showed.** Three of five voters committed a write in a partition. The owner was killed, and the other two went back to snapshots across a boot. The group then answered without the write, even once the owner was back.

**Cause.** Votes in doubt counted in a quorum of four, which allows for one bad disk. An excuse needed one attester, which could be the second old disk. And only a folder that knew itself to be a copy surveyed its groups, so an old owner and an old follower hid each other.

**Fix.** [We had proved](../../decisions/old-disks/two-old-disks.md) that some runs can't have both safety and service, and had chosen service. We now choose safety.

- Votes in doubt are gone, and with them the eras of ballots.
- An excuse needs attesters that, with the restarted seat, are a majority.
- Every start without a whole watermark is a break, after which each seat among five is surveyed. Two attesters of a clean stop spare that.

**Test.** The stories in `minority_test.go`, "two disks go back to a clean stop, and attest to each other", and `TestSeedsInWhichTwoDisksOfFiveGoBad`. Each rule has a mutant.

## What was tried

| idea | result |
| --- | --- |
| One flag for the node, cleared when the pass of surveys ends | Dropped by argument. The pass misses birth seats that the copy never had, and seats of three voters whose group has since grown. So each seat stores when it was confirmed |
| Keep doubt for learners, so that a repair can go on beside an absent voter | Not enough: a move to three nodes that have restarted at some time could then never commit its joint config. A seat that this run has made can have forgotten nothing, so it needs nobody's word |
| Trust a voter's answer that it has no seat | It may have given the seat up after a move. The directory is then asked |

The survey also makes up for several rules of bids, whose mutants then survived. Half of the simulator's runs therefore skip it until a second disk goes bad.

## Cost

- One voter of five is out and two others' machines crash: the group stops until that voter is back or removed. So does each group with a voter that doesn't return after a power cut. Before, it went on after 1 to 4 s.
- After a boot a node is under strength for one pass over its seats: 20,000 a second after a clean stop, and 2,500 after a crash, at most. Each seat among five is written once.
- A seat's record has a new field, and the disk a new record.
