# A small city for an hour

**The question.** Does anything grow with time, once request records have reached their ten minutes?

`replay commute --size lanternfield --players 10000 --rate 1500 --duration 60m --seed 79001` on `far-9-dense-2ms`, at `0715a4c5`. One edge of nine was always out. The cores had much other work, so the share on time and the CPU say little. The check passed, and 99.999% of 5.5 million calls were answered.

| minutes | 1 to 15 | 16 to 30 | 31 to 45 | 46 to 60 |
| --- | --- | --- | --- | --- |
| answered in time at the entry, % | 99.15 | 99.39 | 99.49 | 99.25 |
| CPU a call, µs | 670 | 626 | 708 | 773 |
| frames a call | 4.42 | 4.47 | 4.39 | 4.41 |
| messages a call | 7.93 | 8.05 | 7.91 | 7.98 |
| moves; takeovers, a minute | 1,070; 3,140 | 1,220; 3,000 | 1,000; 2,620 | 1,200; 2,710 |
| at the end: a mean edge's RSS, MB | 489 | 518 | 540 | 548 |
| its disk, MB | 188 | 199 | 204 | 215 |
| voters in all | 270,000 | 286,000 | 303,000 | 320,000 |
| copies in all | 568 | 580 | 560 | 523 |

Frames rise for [three minutes](../placement/frames-over-time.md), and the work is then level. CPU a call went between 540 and 840 µs with the machine's other load, so a rise of a tenth would not show.

Three things grow after the first quarter:

| what | bound |
| --- | --- |
| Voters, by 1,100 a minute, and with them disk and memory | None. These are the game's trades, which the replay gives no life span |
| The history of changes, which was 40% of an edge's heap at minute 24 | 64 MiB |
| Connections that a redial has replaced, up to 50 at an edge | They close after 15 to 30 idle minutes. There are now [three for a link](../../bugs/serving/redials-pile-up.md) at most |

## Without trades

We put the growth down to trades without having tried it. So we played the same hour at `5a30b9e1`, with a generator that opens none. The cores were heavily shared, and it was 93.2% on time. The check passed.

| minute | 5 | 15 | 25 | 35 | 45 | 55 |
| --- | --- | --- | --- | --- | --- | --- |
| a mean edge's RSS, MB | 431 | 493 | 529 | 520 | 546 | 530 |
| its disk, MiB | 168 | 196 | 202 | 209 | 208 | 208 |
| frames a call, in the last five minutes | 4.25 | 5.02 | 5.10 | 4.97 | 4.99 | 5.12 |
| copies in all | 600 | 573 | 644 | 529 | 567 | 541 |

Voters stayed at 250,000. So trades made only half of the growth. The rest is 6 to 7%, and ends by about minute 30:

- **Request records of quiet groups,** which keep up to 48. A model of that rule gives an inventory 27 records at minute 15, and 41 from minute 50 on, also after four hours. At minute 49, 150 real ones had 40.3. That is about 8 MB more at each edge.
- **The history of changes** and the store's buffers. Live heaps grew by 9% in all, a third of it in the history.

Both have bounds, and neither is worth a change. A game that keeps every trade for good still grows for good, unless it gives them a life span.

## Costs that grow with the cluster

We profiled 20 s of `BenchmarkRush` on all 1,240 nodes, with one player in a hundred and 2% of edges out. Only `Status` had work for each member that showed, at about 0.2 ms a call. No other pass over peers or members took over 2% of the 5 ms that a node used each second.
So short a run meets few peers, and has no large stores.
