# One edge could make every node set its disk aside

**Found by** reading, and then shown in the simulator: at the first forged message, `r1 condemned a sound disk`.

**Cause.** A node gave up its disk on any peer's word, in two ways. A `vouch` could name a higher mark, an unknown run or a later incarnation.
And an owner could leave a replica that failed its check, and then report its own as sound. I found the second while looking for other ways, and four stories show it.

## Tags

Each frame's header has 8 bytes of AES over its run and mark, worked out once for each sync. Peers store it with what they have seen. A true tag can't harm a sound disk, which holds every mark that it has shown.
That is 25 bytes more on the wire for a call of the game, or 3%.

| where the key is | why not |
| --- | --- |
| A new one for each run | An old copy lacks the later runs' keys, and those are the runs that expose it |
| Derived from the node's TLS key | `rotate certificates` changes that, and a copied folder has the old one |
| Derived from the authority, by a regional | A restarted node couldn't judge its peers' word without one |
| **On the disk, from its first sync** | No frame leaves before that, so every copy has it |

A copy from before the upgrade is the exception, and it looks just like a disk that is being upgraded: it has a past and no key. Its witnesses hold no tags, or tags of a key that it lacks.

| an accusation with no tag | why not |
| --- | --- |
| Never believe it | Safe for what is promised, since the accuser then doesn't vouch. But the old disk stays, and its groups with that peer stay a voter short |
| Always believe it, on an upgraded disk | No existing cluster would gain anything |
| Believe two peers | Two stolen edges empty the cluster, and one witness is often all there is |
| Believe each peer until it has first vouched | Most pairs of edges never speak, so that would never end |
| **That, for the peers that the disk had met; others for ten minutes after its restart is published; regionals always** | |

What is left: an edge that the old disk has forgotten, and that is away for those ten minutes, can't expose it unless a regional has seen the later state too. The node logs the accusation, and the two don't vote together.

## Planted damage

A follower checks that an update adds up, but skips the reads that would show a key to be written twice, or a request's record not to be new. Patches and snapshots overlooked repeated keys too.

| option | why not |
| --- | --- |
| Always read | One more read of the coldest keys, at each follower, for each write |
| Ask for two findings, or a regional's | The thief can plant a sound replica on any node, and name it in the config |
| Never give up a disk for a replica | A disk that has lost values may have lost testimony, which nothing sums |
| Delete the seat | A floor that the seat has claimed elsewhere ends only with its disk, so the group could stop for good |
| **Make the sum of the values exact; for any other fault, empty the seat** | |

Repeated keys are found by sorting the hashes that the sum needs anyway. An emptied seat keeps its ID and its promise, and takes its old stamp as a floor, so it helps no candidate that lacks it.
It also promises a higher round, or its owner would go on taking it for full. I thought that this settled the floors that it had claimed elsewhere, but a sweep found a group that stopped for good: a seat lowers a floor only by a bid of its own, and another seat always stood.
So an emptied seat that refuses a candidate asks one other voter a second to stand. The price: a disk whose only known fault is outside one replica's values now stays in use.

## Panics

`FuzzStolenEdge` hands seats garbled states with the right checksums, and has them take over. In 1,500 seeds it found two panics. One was an answer that said "deleted" and gave no error.
The other was a negative age in a header, from which the owner wrote a record that it couldn't read: that node would have stopped at each repeat of the request. After both fixes 9,000 seeds passed.
That is evidence and no proof, since a thief can choose a state that garbling is unlikely to reach.

**Tests.** The stories in `stolen_marks_test.go` and `stolen_updates_test.go`, each with its mutants.
