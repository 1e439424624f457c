# A portable write asks no peer for the time

## The problem

A write that uses the time [waits for a peer's clock](../../bugs/time/lagging-caller-hides-a-freeze.md), and then runs again. Every update of presence gives its key a lifetime, so each made two round trips in a row.
In `steady` on nine edges its median was 13.4 ms without the radio, beside 9.8 for a strict write. Those updates were over half of a quiet run's late calls.

The counted budget had missed it: `callcost`'s stand-in for presence never said that it had used the time. It does now.

## The options

We set out to check the time within the commit's own round, and sketched two ways. Then we followed an update through the code, and found that the wait had lost its purpose.
Since [stamps](../bounded-and-causal/writes-in-a-cut.md), a portable put's lifetime runs from the date in its ID. A frozen node that was found out dropped the run, leapt, ran it again, and stored the same end.

| option | covers | against it |
| --- | --- | --- |
| **A portable write waits for nobody** | blind writes of one local key | Other writes wait as before |
| The owner stores the write with a mark. Followers refuse it if their time differs, and the owner then moves its ends | lifetimes, but no run that reads the clock | Handoffs, snapshots, patches, bids, copies and restarts must all respect the mark. Not built |
| The owner sends the write first, and stores it only after a peer's word, as with a bid. Followers check its time | every run | The next state then exists off the owner's disk for a round trip, so the group's other writes wait or need a second layer of keys. A dissent must end the ballot, since a follower may hold that position. The owner's mark isn't known when the update leaves, so old disks need a bid's rules. Not built |
| Ask before the run | every run | It saves a run and no time |
| Trust a peer's frame from just before the call | every run | Unsafe: the freeze may lie between the two |

We chose the first, which changes no message or stored field. In the district's games it leaves only the calls that set a timer: a trade's, and a deposit that is put off.
A write that still waits took 10.5 ms at an unpaced edge, where a forwarded one, whose entry bears it out, takes 10.0. So the third would gain 2 ms for calls that are hardly the slowest, at the price of a second way to write in the core.

## What the node's time can still decide

A write is exempt only if none of these can depend on it.

| decision | rule | mutant |
| --- | --- | --- |
| The end of a key, if the write isn't portable, or its group isn't causal | It waits | "any write of a local key is dated by its ID", "a strict group's lifetimes count as dated by IDs" |
| Refusing an ID that is over 10 s ahead; dropping a put that has ended | The ID's date must agree with the node's time, as a caller's must | "a frozen node judges an ID by itself" |
| The beginning of a life span | It waits | "a portable write begins a life span with no corroboration" |
| The barriers of an era | The first write by other code waits. One that uses no time [does so if the barrier depends on that](../../bugs/causal/frozen-node-begins-an-era.md) | "an era's first write is dated by its ID", "a frozen node begins an era" |
| Forgiving a stamp that a jump has left ahead | That now waits by itself. A delete, which uses no time, could already do it at a frozen node, and so beat a later write | "a frozen node forgives stamps" |

A node in doubt still refuses the write. Before an upgrade is finished no write is portable, so all wait.

## What it gains

`steady` on `far-9-dense-2ms`, 9,000 players at 3,150 calls/s for 15 s, data in memory, on 14 cores of a shared virtual machine. Times are in ms, without the radio.

| in the order run | an update: p50 | p99 | all calls on time, % | frames a call | CPU a call, µs |
| --- | --- | --- | --- | --- | --- |
| before | 13.4 | 16.3 | 99.957 | 3.73 | 582 |
| after | 10.7 | 14.8 | 99.987 | 3.19 | 536 |
| after | 10.5 | 14.3 | 99.995 | 3.42 | 576 |
| before | 13.1 | 16.8 | 99.924 | 3.82 | 589 |

The machine had 9% stolen, and all four runs were paced. That is what the unsafe bound, with no corroboration at all, had gained.

## Tests

The stories in `sim/clocks/portable.go`. `TestACallKeepsToItsBudget` fails if presence asks a peer.
