# Telling thousands of clients about one node

## The problem

In a [timeline of real outages](calls-at-the-standby.md), the largest cluster of late calls came 1.5 s after an edge had *returned*, and in every cell. At that moment the edge and its standby each wrote
a notice to over 2,000 sockets, which took them 40 to 100 ms. Every client then woke, and the active ones changed their entry together.

## The change

No call waits for good news. It is now spread over as long as the node was out, up to a second, so a false verdict is still taken back quickly. So is the word of an edge that has woken from a pause, that clients should keep away: their standby has told them already.

Bad news can't be spread. It is written on all cores but one, and dropped once the verdict is over.

| late calls from 1.4 to 4 s after a return, of about 9,550 | |
| --- | --- |
| at once, two runs | 579 and 589 |
| by degrees, two runs | 35 and 17 |

The nodes and the generator shared four cores there, so the burst hurt other cells more than it would on their own machines.

## What is left

On those four cores **the extra cores gained nothing**: the standby took 37 to 90 ms before and 42 to 45 after, and the clients' own work filled the cores.
With idle clients, three cores tell 600 sockets in 2.9 ms, and one in 6.6 (`BenchmarkNotice`, under `GOMAXPROCS` of 4 and 2).
A notice costs a write, about 15 µs, so a cell of 15,000 players needs over 200 ms of a core. Only a broadcast by the radio network would remove that.

We also tried telling first the sockets that had gone longest without a call. The p99 of an outage's first second was 166 ms with that, and 136 and 137 without, in one run each.
The likely reason is that a cell's most active players have called the standby in its last outage, and so came last.

The standby can't tell for sure whose entry it is, since players flicker between cells. If clients said so, about half of the urgent notices could be spread too.
