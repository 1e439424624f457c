# Three voters, one out and one killed

## The problem

A group of three stopped if one voter crashed while another was out, until that one returned. The root and the directory always have three voters. So with one regional dead, a `kill -9` or an out-of-memory kill of a second stopped births.
We had [written](restarts.md) that no rule could help.

## The proof, and its gap

O and A commit a write while B is cut off. Then O goes out, and A is put back. Or O goes out, and A crashes with nothing written. A's disk and all that B hears are the same, so one of the two runs must be handled wrongly.

That holds if the disk is all that A has. But most crashes end only the process, and the machine's memory is no part of a folder or a volume.

## Options

| option | helps | verdict |
| --- | --- | --- |
| Five voters everywhere | all | The planner already takes five wherever delays matter. A cluster with three regionals has no five for its root. With more, each birth would write to five disks |
| A node renounces a peer that is down, and tells B. It must tell B again before it votes with that peer | crashes of the machine too, if the peer went out first | No. If B is out when the peer returns, a majority that can talk is stopped. Overlapping outages are far more common than crashes |
| The same, with a majority of several keepers in B's place | the same | No. Two voters that are cut off together could be stopped, and a majority would no longer be enough |
| Same boot, same files, and no later time of change than the log's last record | processes | No: it rests on the clock's grain |
| **Note each sync in shared memory** | processes; and a clean stop whose peer goes out before the start | **Built** |

The others were judged by argument. The watermark costs three stores to a mapped page for each sync, and no system call.

## The rules

A disk that has reached its watermark holds all that it ever said, which is what a [farewell](restarts.md) shows. So the node keeps a farewell ready while it runs, and the rest is the same code.

| rule | the write is lost without it when |
| --- | --- |
| The watermark moves before anything relies on a sync | the disk goes back by that sync |
| The farewell counts only beside the watermark of its own run | a volume is restored and its machine boots |
| An early promise raises the watermark above the disk | the only claim on it is on the absent candidate, and the other two commit beneath its ballot |
| Only a peer whose word the run had is excused | an old copy that is waiting for its witness is killed and started again |
| Another voter must vouch, on a disk that the last run knew | the volume has run on another machine, and the first is started again |
| The excuse waits for the [hearing](../old-disks/two-old-disks.md) | a stopped node's machine is put back with its memory |

The last came late. The first version voted at once, and passed every story. Then we read our own advice to stop a node before a snapshot, which may well include the memory.
The hearing costs a second, or four if it is the root that is stopped. A watermark is also dropped if the machine's time of boot has moved, as it does when a restored guest's clock is set.

A disk that is *behind* its watermark doesn't condemn itself. A whole cluster that was put back on purpose would destroy itself. It counts as a copied folder.

## What still stops

- Three voters, one absent, and another whose *machine* has crashed, or whose container has lost its `/dev/shm`. The proof above holds there.
- A process that is killed with more early promises awaiting one sync than [their log](../../bugs/disks/kill-amid-takeovers-stops-groups.md) holds: some hundreds.
- A peer that was first met in the last tenth of a second before the kill.
