# Lanternfield's size: it stands, and it is late

Three attempts at 413 nodes and three at 1,240, all on 8-core virtual machines whose traffic passes through user-space tunnels.
Their figures are among [the first release's](first-figures.md), and [a later entry](full-size.md) has the first run with a clean check. These are the bottlenecks, in the order met. Sections 1 to 5 are of the first version,
which was 33.9% on time at 413 nodes on 384 cores, and 1.5% at 1,240 nodes and 20 million groups on 1,104 cores.

## 1. A starved machine made quick functions look slow (fixed)

Seeding 6.7 million groups failed twice after a minute, with `too many long calls of "kv"` from the same few edges. The game's
busiest cells have seven times the median's groups, and four of them shared a machine. There a 10 µs call often took over a
millisecond by the wall clock, so the sandbox sent the method to its workers, which costs more, which starved the machine
further. Our first fix, timing a suspect by its thread's CPU, was not enough: the worker's own wall time kept the method barred.
Only fuel does that now. The seeder also bounds its calls at each cell, since a closed loop gathers at its slowest node.

## 2. Regionals that share a machine saturate its tunnel (avoided)

With 40 regionals on 12 machines, seeding stalled at 1.2 million groups. The tunnel process on such a machine was at 97% of
its one core. Each birth is a small frame from some edge to some regional, and 1,200 edges times 40 regionals leaves nothing to
batch. (One machine also had a full disk and the wrong binary, which we first took for the whole cause.) With a regional to a
machine, 20 million groups were seeded at 140,000 a second. What was done about it since is in birth.md.

## 3. The machines were too few (not overcome)

A call costs about 0.8 ms of the nodes' CPU at this load, and the tunnels and the kernel add about as much. We had 1,104 cores
for 600,000 calls/s. They stood at 85% (median, measured from outside), and those with busy cells at 100%. Half of the calls took
over 70 ms. One metro on one machine stays on time only below about half load, which suggests 2,500 cores or more. We did not
have them, so **we don't know the on-time share at this size on adequate machines**.

## 4. What the design adds under that strain (not fixed)

| seen | why | what we would try |
| --- | --- | --- |
| The busiest edges refuse 6% of all calls, and some were still refusing final reads | An edge sheds groups only past 20,000 runs a second for each core, which it never reaches. Its real limits were its disk (3 to 11 syncs a second) and its machine | [Built](../placement/pressure.md), and not run at this size |
| At 413 nodes, 318,000 calls a second entered for 200,000 sent | Clients hedge when their entry is slow, and all entries were slow | A budget for hedges in each client |
| 400 to 550 copies on an ordinary edge, each renewed every second: as many renewals as calls | Round trips inflated by the tunnels made most teams' owners "far" | Since done: [a cap on copies that are not read](../bounded-and-causal/bounded-copies.md) |
| 4,100 moves a second, where 330 were expected | Lateness that no move could cure. The offline model gives 1,500 even without it, with travel at three times real speed | [Built](../placement/pressure.md): allow for queues in pings, and expect less of a move where all are strained. Not run at this size |
| Three minutes after a regional was wiped, 148,000 groups were still under strength | Repair yields to lateness, by design | Nothing, if the rest is fixed |

## 5. The generator that drives the faults gave up (fixed)

One lost request to a supervisor ended part 1 of 24 at 150 s. It wrote no report, and its calls in flight were never recorded.
The check of the 1% sample then found five groups showing writes that the history lacks. In the four neighbourhoods, each such
value is of a player of part 1. The fifth is a team's total, read at the moment part 1 stopped; we believe that it has the same
cause, and can't show it. Seven more teams were undecided. Without part 1's report the totals of shared groups can't be merged.
So **this run is not a clean check**.

| what cost that run | now |
| --- | --- |
| One unanswered order ended a part | Each supervisor has a queue of its own, and a part that ends early still writes its report |
| 15,565 groups refused a final read. The reads took longer than the 30 s allowed, and each late one got a single try | They go in passes, bounded at each cell, for as long as any succeeds |
| Neighbourhoods outside the sample were not checked | Each must list every player's last write |
| The start time was a guess, with minutes of margin | The parts meet in a group of the cluster |
| Every call crossed a tunnel from a generator's machine | A part plays beside its own edges |
| Busy cells shared machines | Patches of equal estimated load: 0.81 to 1.28 of the mean, for 1,200 edges on 140 machines |

Rehearsed on loopback with 45 nodes in six shares: one metro's regionals were killed for good, and another's edges for 10 s. The merged run passed, with every written
group read. `check` takes 27 s on six cores for 10.3 million operations (thirty copies of one real history).

## 6. Seeding met the tunnel again (since mended by [a bulk load](../placement/bulk-load.md))

The next attempt had 1,240 nodes on 1,488 cores, with two regionals to a machine. The rehearsal at 105 nodes had seeded 1.6 million groups in
under two minutes. At full size one part's rate fell from 680 births a second to 65, and another's was 15. The edges were idle. On the
one slow regional machine that we looked at, which was losing 19% of its time to its host, the tunnel was at 92% of its core, and the two nodes had
begun 153 copies of large groups: directory shards, we take it, sent whole to seats that had fallen behind.

This is bottleneck 2. We had made each birth cheaper, and decided against sending directory requests through an edge's own regional. The rehearsal
couldn't show the mistake: with nine regionals an edge's requests share frames, and with forty they don't. Every birth needs some shard, and
seeding is a closed loop, so the slowest regional sets the pace for all. What we would do: relay, and give each regional a machine.

## 7. A smaller game has its crowds elsewhere (our mistake)

For the last six minutes, we restarted the generators with a tenth of the players and the same 600,000 calls/s. But the machines had been
balanced for the full game's busy cells. Several machines now got about 20,000 calls/s, against a mean of 3,600, and five of their generators, of one
goroutine a metro, fell 20 s or more behind. Those five hold nearly all of the unanswered calls. The median part was 96.3% on time, and the best quarter over 98.2%.

Two of them were still playing when the machines had to go back, so again **there is no clean check**:

| the merged check said | what we found |
| --- | --- |
| 661 teams' totals are wrong | All are above the sum of the recorded writes, none below: the two parts' writes are missing. 7,027 teams and 1.28 million other totals are right |
| 18 groups break a promise, and 2 are undecided | We checked the 18 again, with what the two parts had written so far, and without the final reads, which were made while generators were still writing. 16 pass and one is undecided. One read still shows an unrecorded write, in the last seconds before the records end. A call is recorded only once it has ended, and through a buffer, so a record that is cut short lacks its last writes while others' reads show them. That fits, though we can't show it |
| One inventory has no quorum at the end | Two regionals were destroyed together and two restarted while those were down. The simulator shows [four ways](../old-disks/old-disks.md#a-restart-beside-a-destroyed-node) in which that stops a group, two of them bugs. We don't know which it was |

## 8. What held

A call cost the nodes 636 µs of CPU, against 687 at 105 nodes with the same load for each. The largest edge took 1,362 MiB, and 313,000 groups
moved a minute; 6% of those moves were reversed, against 1% at 105 nodes. Across the three faults the on-time share of any 5 s stayed between 62 and 68%, from 69% before them.

## 9. What one machine shows of those stalls

All of this is on one 32-core virtual machine over loopback, one run each. The same work cost up to 1.5 times as much CPU from one run to the next. There is no tunnel here, so bottleneck 6 itself is not reproduced.

**The store's size is not the cause.** `replay steady --players 800000 --group-bytes 64` seeded `near-24`, whose three regionals each came to hold 3 million directory entries and up to 1.3 million seats.
That is about twice a regional's share at full size, in number; the groups are far smaller than the game's.

| groups so far | births a second | regionals' CPU a birth | births a second for each regional core in use |
| --- | --- | --- | --- |
| 0.3 million | 24,100 | 129 µs | 7,700 |
| 1.5 million | 22,500 | 141 µs | 7,100 |
| 2.4 million | 21,800 | 155 µs | 6,500 |
| 2.7 million, after false verdicts | 11,100 | 550 µs | 1,800 |
| 3.1 million | 18,600 | 156 µs | 6,400 |

| seen | why | outcome |
| --- | --- | --- |
| The dip above, in which 322 MB of shards were copied whole | A regional that is deposed with a write in flight holds a state that its heir never had, we take it, and only a snapshot undoes that | Since [patched](../consensus/patches.md) |
| In `near-96`, nine regionals came to own from 0 to 341 shards each | An heir takes all of a regional's shards, and kept them for good | They now go back, four a second. With a false verdict on some regional every few seconds that is too slow: the busiest still reached 331. It is now 160 a second |
| One of those nine, held to a sixth of a core, slowed births by a quarter at most | It loses its shards to a verdict | Nothing to do |
| A wiped regional of `near-24` had 1.19 million seats. They were replaced at 17,000 a second, and 9 in 10 after 80 s, when we stopped | The last ones were of two busy edges, each repairing 64 at a time | Left. The count that `status` gives rises during a pass, since it is of groups found so far |
| In the simulator, a shard with 1,000 weak entries that no seat knew of was still under repair after 40 s | They were woken one at a time | In batches it takes 1.25 s |

We also played the last run's hot players, 32,000 at 48,000 calls/s, in `far-town`, to look for its excess of moves. That saturated the machine: 27% were answered, and the generator fell 27 s behind. It says nothing about moves.

## Ten times Lanternfield, on paper

| part | cost now | at 12,400 nodes, 200 million groups | breaks? |
| --- | --- | --- | --- |
| An idle node | 8.8 frames a second, against 8.5 at 105 nodes (simulated) | the same | no |
| A directory shard | 20,000 entries | 200,000; but 1,024 shards on 400 regionals is under three each, and uneven | balance only |
| Connections to regionals | an edge may need all 40; a regional all 1,200, at 24 KiB each | 400, and 12,000 (290 MiB) | only bulk births batch; others meet bottleneck 2, ten times over |
| The catalog | each node holds all members; a change costs the root a scan of them | a cold start is 150 million entries sent, and a scan for each join | yes: starting everything at once. At 1,240 simulated nodes it costs each 6 ms of CPU and the root 1.2 s, so it is left alone |
| A deploy | two broadcasts from one node. A module is stored once for each 128 nodes: at 1,240 simulated nodes the busiest sends it 256 times, where it was 2,482 | 97 stored copies, all sent by the deploying node | no |
| `status` | one node asks all; 0.4 s | 4 s, past the 2 s of a query | yes: it needs a tree |
| Eager takeovers | follow each edge's groups, not the cluster's | the same for each node | no |
