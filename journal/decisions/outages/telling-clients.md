# Telling thousands of clients about one node

## The problem

In a [timeline of real outages](calls-at-the-standby.md), the largest cluster of late calls came 1.5 s after an edge had *returned*, and in every cell. At that moment the edge and its standby each wrote
a notice to over 2,000 sockets, which took them 40 to 100 ms. Every client then woke, and the active ones changed their entry together.

## The change

No call waits for good news. It is now spread over as long as the node was out, up to a second, so a false verdict is still taken back quickly. So is the word of an edge that has woken from a pause, that clients should keep away: their standby has told them already.

Bad news that a call may wait for is written on all cores but one, and dropped once the verdict is over.

| late calls from 1.4 to 4 s after a return, of about 9,550 | |
| --- | --- |
| at once, two runs | 579 and 589 |
| by degrees, two runs | 35 and 17 |

The nodes and the generator shared four cores there, so the burst hurt other cells more than it would on their own machines.

## More cores

On those four cores **the extra cores gained nothing**: the standby took 37 to 90 ms before and 42 to 45 after, and the clients' own work filled the cores.
With idle clients, three cores tell 600 sockets in 2.9 ms, and one in 6.6 (`BenchmarkNotice`, under `GOMAXPROCS` of 4 and 2).
A notice costs a write, about 15 µs, so a cell of 15,000 players needs over 200 ms of a core. Only a broadcast by the radio network would remove that.

We also tried telling first the sockets that had gone longest without a call. The p99 of an outage's first second was 166 ms with that, and 136 and 137 without, in one run each.
The likely reason is that a cell's most active players have called the standby in its last outage, and so came last.

## The busiest first

The standby couldn't tell whose entry it was, nor who was active. But calls follow a Zipf law, so few sockets make most of them. The edge now reports its callers to its standby twice a second, at three bytes a call.
Clients could have said so themselves, but that costs a socket's read for each hint, and a change in every client.

| change | why |
| --- | --- |
| Sockets are told in the order of their recent calls, and those with none over 200 ms | Of 2,100 sockets, 490 had made none |
| The first 128 are told of the missed pulse | That is 7 to 10 ms before the verdict, and their calls need 14 to reach the standby. A node that hears nobody keeps quiet, or its own clients would believe neither side |
| A third entry, and the edge that is cut off, tell by degrees | Each wrote to up to 1,600 sockets at once, which the standby had told |
| A Go pool tells first its clients with a call in flight | It went through 8,000 in any order, for over 20 ms |

A call is lost if it starts between about 15 ms before an outage and its client's notice, which takes 7. Sent again, it takes 24. With the pulse missed after 20 ms, that makes 42 ms of calls late, and the oldest takes 66.

`far-9-dense-2ms` on four shared cores, `commute --size lanternfield --outages busiest --players 8000 --rate 1200 --duration 62s --own-sockets all`. Four outages a run, one run a row, seeds not tuned on, and 0.2 to 0.7% stolen.
The four changes were timed only together, and with [those for a lagging voter](calls-at-the-standby.md#beside-a-voter-that-has-just-returned).

| seed | build | p99 of calls whose owner was out, ms | the cell's first second, on time | late in the first 150 ms: the cell | other cells |
| --- | --- | --- | --- | --- | --- |
| 5 | before | 93 | 92.9% | 96 | 113 |
| 5 | **now** | 69 | 94.7% | 75 | 64 |
| 5 | and a hedge after two trips, or 30 ms | 69 | 95.5% | 68 | 77 |
| 6 | before | 70 | 92.5% | 105 | 124 |
| 6 | **now** | 45 | 95.5% | 59 | 23 |
| 6 | and all but the first 128 told over 60 ms | 42 | 95.5% | 61 | 12 |

The least for these cells is about 55 late calls. The earlier hedge gained no more than noise, so clients keep theirs. The slower telling nearly doubled the first second's p99, from 51 to 97 ms.

One pair of runs with seven random outages was worse: 81 ms and 91.2% before, 115 and 88.0% now. In one of its outages commits stood for about 70 ms at several nodes, while a build shared the disk. The other six made 52 calls late before, and 44 now.

## Only a pool's waiting clients

A Go pool still went through all its clients for each notice. Those not yet told went on calling the edge that was out, and the work delayed the pool's calls to every other cell.
It now tells only clients with a call or a watch under way. The others read the link's news when they next act.
Under a played radio, `Options.Reached` keeps a client from reading a notice before it could have come, with the greatest jitter.

These are [the runs for the standby's voter](voter-at-the-standby.md#measured), old build and then new. In seeds 713 and 714 few calls lacked that voter, so they show this change nearly by itself. The new build met more stolen time in every pair.

| seed | calls sent over 2 ms late, 20 to 100 ms into an outage, of about 5,000 | late in the first 150 ms: the cell, of about 500 | other cells, of about 9,000 | p99 of calls whose owner was out, ms |
| --- | --- | --- | --- | --- |
| 711 | 395; 87 | 167; 147 | 194; 191 | 65; 62 |
| 712 | 241; 48 | 172; 96 | 372; 102 | 59; 48 |
| 713 | 244; 69 | 127; 92 | 176; 160 | 48; 46 |
| 714 | 233; 52 | 187; 175 | 214; 155 | 58; 54 |
| 715 | 128; 73 | 178; 215 | 87; 314 | 57; 61 |

About 170 of that 372 came from one stall of several nodes. **The gain is for pools**, as on a game's server or in the replay. A phone with its own socket is told as before.

## What is left

An edge that is too quiet for a pulse is still missed only after 80 to 95 ms. A standby that has had no report for 5 s, as during an upgrade from the last release, takes up to 200 ms to tell its players.
