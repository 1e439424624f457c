# A box that dies in a wide power cut

## The problem

A node whose machine has booted can't vote beside a fellow voter that is out: [nothing tells its disk from an old copy](../../bugs/membership/machine-crash-beside-outage-stops-births.md) whose only witness is that voter.
After a power cut all have booted, so each box that stays dead stops the groups that it voted in, until an operator removes it. They have no quorum, so they aren't repaired either.
Simulated with 640 groups in `far-32-dense`, one dead edge stopped 60 when every edge lost power, and 40 when one domain beside it did. At full size we estimate 50,000 for each such box.

`status` was little help. It named the awaited node only for a minute after a call had needed it, and in the same words as a restart that ends in a moment.

## Options

All but the last were judged by argument.

| option | verdict |
| --- | --- |
| Commit on four voters of five | No. To bear one absent voter and two old disks, each commit must reach four. That slows every write, and worsens the daily outage for a yearly one |
| Give a silent node up after some minutes | No. A long partition would retire sound disks, and lose their `local` writes |
| Witnesses that hear of syncs afterwards | They exist, as sightings, and leave a window |
| **The operator's word that a volume is never put back, and keeps what it has synced** | **Built, as `--trust-disk`, and off by default** |

It is off because the node can't check the word, and a false one can lose an acknowledged write. It suits bare boxes, which have no snapshots.

## The rules

A boot then counts as a whole [watermark](watermark.md). Each rule has a story, which fails under its mutant.

| rule | without it |
| --- | --- |
| The store's files have the times of birth that they had. On a file system that keeps none, the node refuses the setting | A folder that was copied back votes, and a write is lost |
| A watermark that is ahead of the disk still counts against it, by the same check | The same, for a volume |
| The excuse waits for the hearing | A snapshot that its neighbours could expose votes first |
| Other voters must attest | A snapshot votes beside a new disk |
| The node tells of no promise before its sync | The power cut takes the promise, and two owners give one version |
| The last run must have had the setting too | The same, with that run's promise |
| A clean stop leaves the farewell of a crash | Voters that stop over 40 s apart [have no attester](../../bugs/deploys/upgrade-beside-outage-stops-groups.md) |

## Wrong guesses

The plan had only the first, third and fourth rule. It took a disk that keeps its syncs to hold all that its node has said. But a [bid](bids.md)'s promises leave before their sync, and their log is in memory.
So the plan would have forked a group with every disk as good as promised. To keep early promises, a booted node would need the word of the absent candidate, which is the very wait that was to end.

The promise was first worded as one about snapshots, since times of birth were to expose every copy. But `cp -a old/. data/` writes into the files that are there, and the original of a moved folder keeps its own.
On real processes each lost an acknowledged write, after a boot, with the write's other holder out. No check can tell those from a power cut, so the promise is now that the folder never goes back.

We also expected the setting to mend clean stops far apart by itself. It doesn't: those fail even with a whole watermark, for want of an attester.

## What it gains and costs

Simulated on seven nodes, with syncs of 1 ms, in 21 takes.

| | off | on |
| --- | --- | --- |
| first write after all boot but the owner | refused until an operator acts | after 2.1 to 2.2 s |
| a write that takes a group over, median | 12.3 ms | 12.8 ms |

A promise waits for one sync at most, so a slow disk pays more. After a clean restart beside an outage, the node votes after the hearing, and not at once. It was not measured at full size, nor with a real power cut: the test on processes kills them and deletes their watermarks.

## Saying who is awaited

A node knows from its start which fellow voters it has no excuse for, and now reports them whether or not a call comes. `status` names each that is out, with the command.
It says that groups *may* be stopped, and doesn't count them: five voters bear one such boot, and a count would take a scan of every seat.
