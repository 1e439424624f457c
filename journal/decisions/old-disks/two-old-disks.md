# Two disks that go back together

Votes in doubt, and the choice of service over safety made here, have since been [given up](../../bugs/disks/two-old-volumes-lose-write.md).

## The problem

[Votes in doubt and the farewell](../outages/restarts.md) rest on one bad disk at a time. Take voters O, A, B, C and D, and a write on the first three. Put A and B back to before it, and take O out. A and B vote in doubt, the four are a quorum
with a voter to spare, and the write is lost. The first release stopped instead. An operator who restores two machines from one night's snapshots does just this. A story lost the write at its first take, and so did real processes.

We had listed it as outside the assumption. But doubt is only ever *needed* when two voters have restarted: with one, the other three are a majority by themselves. So the rule did its work in exactly the case that it didn't cover.

## What can't be told apart

| | run 1 | run 2 |
| --- | --- | --- |
| until t | O, A and B are cut off from all others. A's and B's volumes are copied | the same, with no copy |
| then | they commit a write, and a client is answered | nothing is called |
| then | O stays out. A and B boot from the copies | O stays out. A and B lose power, and boot |

Every node but O has the same disk, the same clock and the same frames in both. In run 2 four of five voters are up and intact, so the group must be served within 6 s. Whatever serves it loses the write in run 1.
So no rule keeps both promises in full. The proof needs two things: that nobody else heard from A or B after the copy, and that nothing on their machines shows it. The first release's testimony used neither, and we can use both.

## Options

| option | closes | verdict |
| --- | --- | --- |
| No votes in doubt | all that the first release did | No: two crashes beside an outage stop the group, and a domain often holds two voters |
| No doubt after a long time down | old snapshots | No: a long power cut is legal, and a fresh snapshot isn't caught |
| Answer a write only once a fourth node knows of it | all | No: three of five could no longer commit |
| **Every node remembers the marks that frames show, and a restarted node hears them first** | all in which a node in reach has heard | **Built** |
| **A folder knows when its files were born** | votes in doubt by copied folders | **Built** |
| The restarted node asks every member | far strangers too, for certain | No: 1.5 million connections after a power cut |

**Sightings.** Every frame already carried its sender's count of syncs, and nearly all were thrown away. A node that syncs beats to two watchers within 50 ms, and pings four neighbours a second.
So a snapshot that is a second old is known to be old all round. Keeping the count costs a lookup and two comparisons a frame. It is stored once a second, on a sync that something else asks for.
If it asked for its own, each would move the node's count, and neighbours would keep each other's disks busy for ever.

**The hearing.** Evidence is of no use if the vote comes first. So a node waits for every fellow voter and neighbour that is up, and then a second more. After a clean stop there is no wait if the voter that attests is still in the run
that answered the roll call, since that one has not been put back. A rolling restart is as quick as before.

**Birth.** The two log files last as long as the store, and no copy can keep their time of creation. We didn't use the inode, which ext4 hands to the next new file, nor the time of change, which `chown` moves.
A copied folder follows the first release's rule. So does a folder from that release, since its peers have no sightings yet.

## What went wrong

- **Ten older mutants survived.** Stories for the rules about one disk passed without those rules, mostly because a bystander exposed the copy. But a crash may lose any sighting, so those rules must stand alone. Half of all takes and seeds now ignore sightings.
  The other stories had to wait out the hearing.
- **A mute seat held on to its group.** A seat that may not vote in doubt must pass the group on. We had deleted that rule when doubt made it needless.
- **The restart was published too late.** It waited 2 s for the absent voter, so the hearing was over before a stranger could be summoned. It now waits only for peers that are up.
- **We took the catalog to spread at once.** To an idle metro with no regional it took over a second. A stranger at work is in time; an idle one may not be.

## What is left

A write can still be lost if two volumes go back, across a boot, and none of their fellow voters and neighbours in reach has heard from them since the copy's last sync, or each has crashed before storing it.
That takes a cut around the three, a kill within a beat of the first sync after the snapshot, or a restore of the whole neighbourhood.

That is a little more than the proof demands. An idle stranger may speak too late. An entry that passed on the write's answer, and heard from neither disk, knows the group's version but is not asked.

Copied folders wait for every voter's word, and we had taken that to close their case. [The outside check](../checking/independent-check.md) showed otherwise. It kills a write's three holders just after the write, puts two folders back, and starts all three.
If one of the two was the owner, the third holder exposes that one. But the only testimony about the other was on the owner, and no sighting of it had been stored yet. So it votes, and the write can be lost although the third holder is in reach.
`go run ./audit --parts sudden` lost it in 3 tries of 25, and in at least 2 of 9 with the first release. With the third holder kept dead (`--parts twice`) none of 16 lost it, where `0ae75c0` does.

A survey now closes that for folders: a seat on a copied folder asks every other voter what it holds, and takes that as a floor. The same check then lost nothing in 59 tries. Volumes can't know that they are copies, so for them the case stands.

| instead | against it |
| --- | --- |
| Treat every copy as empty | A cluster restored from its folders would destroy itself |
| Count a copied seat only in unanimous elections | Each idle group would need all its voters for good |
| Pass the third holder's claims on to the follower | It races with their lapse |

We also had the seat take the others' promises, but that rule's mutant survived: a floor is a promise already. Among three voters there is no third holder, and no survey.
A first seat that the copy never had is surveyed only while the pass lasts, so a group born after the copies rests on sightings.

A machine that is put back with its memory, and its node running, asks nobody at all. The first release never noticed. Now a peer that sees a run's count fall shows it its sighting, which takes a round trip. It can vote in that time.
