# Five voters for the root and the directory

**Problem.** They had three voters, however many regionals there were. One regional out and a crash of another's machine then stopped births, and removals too, which are the cure. [No rule lets a group of three go on](../../bugs/membership/machine-crash-beside-outage-stops-births.md).

**Choice.** From cluster version 8 they take five. The first three are the regionals that they had, so growing copies two replicas and moves none. Blobs and feeds keep three: they are large, and no birth needs them.

- Five are refused if they would give one domain a majority, or one metro a majority that three don't. With regionals 3, 1 and 1 to a metro, a metro's loss is likelier than two faults.
- Growing counts as repair, so `status` waits for it. The gentle pass that shares shards among added regionals would take 170 s for three owners, after a wait of 30 s.
- If one of exactly five is lost, they shrink to three that are up, which bear one more fault just as four of five do.

## What broke

Random seeds had four regionals at most. With five or six, 8 of 600 never recovered. After an unclean start a voter among five runs a [survey](../../../docs/internals/old-disks.md#two-old-disks-of-five), which had two ways to wait for the root itself.

| the survey met | and waited for | now, in the root |
| --- | --- | --- |
| A voter with no replica | The directory's word on whether the group had moved on | It asks every regional for its config of the root. One that is not joint shows that all configs before its joint one are over |
| A voter that had started empty, and so answers no poll | The retiring of its last disk, which is a write to the root | That voter counts as retired once its empty disk has vouched, as it does among three |

We first mended only the former, which left 7 of the 8. With both, 600 of 600 pass.

**Not chosen:** skipping the question for the root, as a root of three does. Two old disks and a voter that lagged could then go on under a config that had ended.

**What is left.** The question needs every regional, voter or not. So after a power cut that also costs a voter of the root its disk, the root waits for any other regional that is out, until that is back or started empty. `status` names it, and that cure.
The voters' own word would do against two bad disks at once, since [each recalls a move](../../bugs/disks/root-goes-on-under-an-old-config.md). But disks are also replaced one after another, and then only the root's new voters know. The story "the root moves to regionals that then go out" loses a write without them.
And a move of the root that was taken back in a write that never committed could make a surveying voter refuse the standing config, until its next start. No seed has shown that.

**Tests.** The stories in `internal/tools/sim/outages/twofaults.go`, and `TestSeedsWithFiveRegionals`.
