# A bystander holds its verdict until it needs one

## The problem

Ten minutes of the district on real machines had 3,335 verdicts, of which 1,319 were false. Only 42 of those came from a missed pulse or beat. Each such warning brought about 29 more, from neighbours.
A neighbour was meant to [outwait a stall](slow-peers.md#false-verdicts) unless it had business at the node, but any frame in the last 250 ms counted, and copies' renewals kept nearly all in touch.
Each false verdict makes its node more patient with all peers, and has its planner look at every called group for a minute.

## The design

Business is now a message that couldn't wait, sent since the peer was last heard or just before the warning. Every neighbour makes the quick check, but one with no business holds the result.
It gives the verdict in the turn after it next sends such a message, or when an ordinary probe would.

| in the simulator | before | now |
| --- | --- | --- |
| verdicts for a stall of 60 ms, when all 20 nodes have called there 150 ms before | 20 | 10 at most |
| a bystander's first call, 50 ms into a real outage | 34 ms | 12 ms |
| `BenchmarkDistrict/noisy-outages/far-18-dense-2ms`: verdicts, of which about 480 are true | 846 | 760 |
| on time there | 98.51% | 98.51% |

So it gains no measurable share on time. It has not been counted on real machines.

## Left out

**A pulse for quiet edges.** One with under 80 calls a second is still missed only after 80 to 95 ms. By arithmetic, a pulse at each tick would save an edge with 20 calls a second about one late call in each outage, which is one in 15,000, and cost it a frame for each call.
