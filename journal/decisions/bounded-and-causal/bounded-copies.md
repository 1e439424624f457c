# Which bounded groups get a copy, and which reads it may answer

## Renewals

A copy is renewed every second. At full size an edge had 400 to 550, and made as many renewals as calls ([scale](../measuring/scale.md)). Nothing bounded them: every
team with a player attached and an owner over 7.5 ms away had one, and the tunnels made most owners that far.

Now an edge keeps at most 128 copies for their distance alone. Any other must be read twice in 4 s to be made, and once in 10 s to stay.
A read without a copy takes the [short cut](../consensus/far-bounded-writes.md), so it is on time from further away than it was. Causal sites renew every 4 s and not 2,
at leisure, on a confirmation that they share with each other and with the group's commits. And all copies used to renew in the
same moment, to share frames; now those of one owner do. We have not run this at full size.

How far is far? One metro, `replay commute --size town --players 33000 --rate 3000 --duration 60s --seed 3`, data in memory, two runs each:

| a copy from | copies | CPU a call | bounded reads on time |
| --- | --- | --- | --- |
| 10 ms | 1,244 and 1,266 | 1,338 and 1,370 µs | 99.48% and 98.76% |
| 3 ms | 2,435 and 2,426 | 1,371 and 1,408 µs | 99.05% and 98.66% |

Twice the copies cost 2.5% more CPU, and any gain is lost in the machine's noise. Within one run, though, reads that went to the owner missed
about twenty times as often as local ones. So 7.5 ms stayed, until [a metro](../slow-nodes/a-noisy-metro.md) raised it to 9.5.

One proof for all of a peer's groups was not built. At full size an edge's teams have so many owners that few would share one, and each follower would have
to account for every promise that it has made since the last proof.

## A read under a write's request ID

The interface says 409. A copy holds no IDs, and said 200.

| option | against it |
| --- | --- |
| feed the IDs to copies | a write that was answered a moment ago at another entry still isn't there |
| answer if the ID is newer than any that the copy's state has | the same; and one fast clock would send all of a group's reads to its owner |
| send every read that has an ID to the owner | both clients give every call an ID, since they don't know which methods write |
| **the same, unless the client says that it made the ID for this call** | a third client that sends IDs with reads must say so too, or its reads go to the owner |

Only the last two are exact. The clients say it with `Tagalong-Fresh-Key`, or a flag on the socket, when the ID is their own and not their caller's.

## Two renewals at once

A prompt renewal may overtake a lazy one. That never let a read past its bound: each keeps its own time of asking, and answers are matched by number.
A mutant now pairs an answer with the later time, and a story catches it. But the older answer, coming last, replaced the newer proof and sent reads
to the owner for nothing. It is now ignored.

## The farthest first, and back

On a whole metro of real machines, a call made 0.96 calls between nodes, and the median edge had some 175 copies. An edge's players are in over a thousand teams, by my estimate, so the 128 copies
for distance went to whichever came first, and most far reads went to their owners anyway. Each such copy is renewed some 45 times for each read of a lone member.
The other teams were asked about whenever a player's reminder came, each time to no effect.

A read that goes 8 ms is late only if something else is, and one that goes 12 often is. So I gave owners beyond 11 ms 96 of the copies, and those from 7.5 ms the other 32.
A group that an approach brought no copy of was not asked about again for five minutes (`experiments/farthest-copies`). With 16 edges on one machine, calls between nodes fell by 15%, and frames not at all.

On the metro they didn't fall: 17.8 million, against 17.9. Edges had 196 copies where they had had 171, and the bounded calls that were late for a cold route rose from 13,000 to 64,000.
That run had many other changes and noisier hosts, so it doesn't show that this one did the harm. But it shows no gain, and the change is taken back.
My guess is that round trips on such hosts measure so long that most owners count as farthest.
