# Lanternfield's size: it stands, and it is late

Three attempts at 413 nodes and two at 1,240, all on 8-core virtual machines whose traffic passes through user-space tunnels.
docs/performance.md has the figures of the two that ran. These are the bottlenecks, in the order met.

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
over 70 ms. One metro on one machine stays on time only below about half load, which suggests 2,500 cores or more. We had no
budget for that, so **we don't know the on-time share at this size on adequate machines**.

## 4. What the design adds under that strain (not fixed)

| seen | why | what we would try |
| --- | --- | --- |
| The busiest edges refuse 6% of all calls, and some were still refusing final reads | An edge sheds groups only past 20,000 runs a second for each core, which it never reaches. Its real limits were its disk (3 to 11 syncs a second) and its machine | [Built](pressure.md), and not run at this size |
| At 413 nodes, 318,000 calls a second entered for 200,000 sent | Clients hedge when their entry is slow, and all entries were slow | A budget for hedges in each client |
| 400 to 550 copies on an ordinary edge, each renewed every second: as many renewals as calls | Round trips inflated by the tunnels made most teams' owners "far" | Since done: [a cap on copies that are not read](bounded-copies.md) |
| 4,100 moves a second, where the brief expects 330 | Lateness that no move could cure. The offline model gives 1,500 even without it, with travel at three times real speed | [Built](pressure.md): allow for queues in pings, and expect less of a move where all are strained. Not run at this size |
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

## Ten times Lanternfield, on paper

| part | cost now | at 12,400 nodes, 200 million groups | breaks? |
| --- | --- | --- | --- |
| An idle node | 58 frames a second, against 56 at 105 nodes (simulated) | the same | no |
| A directory shard | 20,000 entries | 200,000; but 1,024 shards on 400 regionals is under three each, and uneven | balance only |
| Connections to regionals | an edge may need all 40; a regional all 1,200, at 24 KiB each | 400, and 12,000 (290 MiB) | births can't batch at all: bottleneck 2, ten times over |
| The catalog | each node holds all members; a change costs the root a scan of them | a cold start is 150 million entries sent, and a scan for each join | yes: starting everything at once. At 1,240 simulated nodes it costs each 6 ms of CPU and the root 1.2 s, so it is left alone |
| A deploy | two broadcasts from one node. A module is stored once for each 128 nodes: at 1,240 simulated nodes the busiest sends it 256 times, where it was 2,482 | 97 stored copies, all sent by the deploying node | no |
| `status` | one node asks all; 0.4 s | 4 s, past the 2 s of a query | yes: it needs a tree |
| Eager takeovers | follow each edge's groups, not the cluster's | the same for each node | no |
