# A restart beside an outage

Votes in doubt and eras have since been [given up](../../bugs/disks/two-old-volumes-lose-write.md).

## The problem

A restarted node voted in a group only after every other voter had [vouched for its disk](../old-disks/old-disks.md). With 2% of edges always out, every restart overlaps an outage.
On 48 edges with one paused, restarting one domain stopped 114 of 1,200 groups until that edge returned, though four of their five voters were up and intact. One dead regional and
one restart stopped every birth. `status --wait`, the gate between domains, could not pass.

The rule wasn't idle caution. The absent node may be the only one that counted a vote which the disk has lost.

## Options

| option | helps | verdict |
| --- | --- | --- |
| Peers store "run R ended at mark M", and any of them vouches in the absent node's place | clean stops | Unsafe. Copy the disk at the stop, start it beside the absent node while P is away, and commit. Put the copy back and show it to P |
| The proof is spent at a majority of named keepers before the run votes at all | clean stops | Safe, but a node could no longer vote in a group whose voters are all up, if its keepers weren't. Regionals that start before the edges would wait for them |
| A running node renounces a peer that is down, and tells a guarantor | crashes too, with three voters | Taking that back needs the guarantor. If it fails as the peer returns, a group stops that goes on today |
| The restarted seat asks the other three for their promises and stamps, and is then whole | crashes, with five voters | Unsafe. The absent owner has counted the old disk's answer, and its update to a third seat is still in flight |
| **A farewell that names who was away** | clean stops, any size | **Built** |
| **Votes in doubt, with a voter to spare** | crashes, with five voters | **Built**, with eras |

The first four were judged by argument, and not built.

## The farewell

A node that is told to stop calls the roll of its fellow voters, falls silent, and writes who answered. That disk holds all that anyone has seen of it, so the next run
excuses those that were away. The only danger is a copy, used after another run has begun from the same disk. Both runs need the word of the same peers, those that were present, so
it is enough that each run leaves testimony with them before it votes. No message proves the stop, and nobody keeps a proof.

| rule | the write is lost without it when |
| --- | --- |
| A run has its earlier acquaintances store testimony of it before it votes | the peer that was present never learns of the first run |
| The next run deletes the farewell before it speaks | a copy from the middle of that run excuses a peer that has counted it since |
| A farewell excuses only a peer that has vouched for the run, or was excused for it | one run excuses P and commits with E, and the copy excuses E and asks P |
| Each set of the config has a seat whose disk answered that roll call | the peer that saw the first run has been wiped and repaired |
| An excuse passes to a second restart only with the disks that answered the first roll call | the same, and the copy is restarted once more |

We first had every run await that testimony from every fellow voter. One seed in 4,000 (1049, at the time) then stopped a group that the old rule served: a newborn group's third seat had vouched, but went out
before it was first needed. A peer that no earlier run had met is in no farewell, so its word is enough. The roll call stores the testimony that makes that safe.

Our first stories for three of these rules passed without them. Other nodes exposed the copy at once, so the stories now leave it alone with one peer.

## Votes in doubt

After a crash nothing on the disk says that it is the last. But one disk at a time is bad, so any four of five hold three good ones. A seat whose missing witness is down marks its votes,
and they count only among four.

That argument is wrong as it stands, because of the [bid](../../../docs/internals/protocol.md#an-election-that-carries-a-call). Its promises aren't synced, so two good disks can forget one in the same power cut. The candidate holds the write and
the only claims, and is the node that is out. The other four commit under the old ballot, and the candidate returns with a higher stamp that lacks their writes.

| option | cost | verdict |
| --- | --- | --- |
| Sync the promises | A second sync in every takeover | No |
| The candidate stores nothing until a voter has | None, but that voter can be the absent node | Unsafe |
| Cut rounds into eras of 1,024. Promise early only within the era on disk, and leave the era before voting in doubt | One election for each group in doubt | **Chosen** |

The leap had a cost that we missed. An owner that heard of the new era, and was then evicted from memory, forgot it and won again one round higher. The seat that had leapt stayed out for good
(one seed in 11,000). An owner that is deposed from a later era now stores that ballot.

## Leaving

A node that stops tells its clients first, and waits 100 to 500 ms for their calls. Its last frame is a goodbye, which peers take as a verdict. Its groups are then taken over by bids as they are called,
and go back when it returns. We didn't hand busy groups over beforehand: a handoff is an extra write for each group, whether it is called in those seconds or not.

## The gate

`status --wait --restarted DOMAIN` leaves out up to 5% of edges, if they are in other domains. Naming the domain tells an edge that is out from one that didn't come back.
A plain `--wait` is still the gate between disks.

## Measured

`replay commute --duration 45s --players 1000 --rate 600 --outage-max 10s --outside-faults` on `far-12`, with one of its 12 edges always out. All 15 nodes and the players shared four cores of a busy machine, and each row is one run.

| | answered | on time | p99 | takeovers |
| --- | --- | --- | --- | --- |
| no restart | 100% | 97.3% | 39 ms | 730 |
| all seven domains restart in 34 s, by the documented steps | 100% | 92.8% | 77 ms | 2,701 |

Each stop took 0.2 to 0.6 s, and each gate passed in 2 to 7 s. No call failed, and the checker found nothing. The goal of 99.8% on time is not shown, and this city misses it with no restart at all.
Of the 1,208 more late calls, 464 queued and 389 found their owner out. A domain is a quarter of these edges, and starting it competes for the same cores. Handing busy groups over first might save the 389, and is untried.

## What still stops

- Three voters, one absent and one *crashed*. The third can't tell this from an old copy whose only witness is absent, so no rule that is asked after the crash can help. ([A watermark](watermark.md) now helps where only the process has ended.) The root and the directory are such groups where there are three regionals.
- Three voters, when the peer goes out between the stop and the start.
- A group with two voters in the restarting domain and a third that is out has no majority until that domain is back.

Two disks put back at once were never promised to be safe, but used to stop a group whose only witness was out. Now they can both vote in doubt.
