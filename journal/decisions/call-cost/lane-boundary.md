# The lane boundary

A node's one thread queues at a crowded cell while its other cores idle. Nearly all of its work is for one group at a time, so it could be
split into lanes. But that work used the links, the detector and the guard in some 400 places, and many of the reads wrote:

| read | what it wrote | now |
| --- | --- | --- |
| `Up`, `Strain`, `Retired` and a dozen more | a record for an unknown peer, and a cache of recent ones | `Peers.Peek` gives a blank record |
| `RoundTrip` | its cache | that is refreshed when a frame comes |
| `Meet`, `VouchedBy`, `Admits` | testimony, and requests for a peer's word | a pure answer, and a note for the merge |
| `Time`, `MaxAge` | the end of a long pause; the last reading of the clocks | the node looks before each run; each view watches the clocks itself |
| `Members` | a list, sorted on demand | it is kept sorted |

## Options

| option | verdict |
| --- | --- |
| Locks around the shared parts | Not built. Testimony would be ordered by the threads' timing, and the simulator could not replay it |
| One interface between a lane and its node | Not built. It would have some 70 methods, each with a forwarder, and every use would change |
| A copy of the shared state for each run | Not built. A call takes five turns, and a node may know a thousand peers |
| **A view in each shared package, under the old field's name** | Built. `t.Guard.Witness(from)` reads as before. A view embeds an interface of the part's pure methods, so a new read is one line |

Frequent output (messages, testimony, claims, promises, probes) goes in slices that are used again. Rare work, such as a refresh of the catalog, is a closure given to `Outside`.

Messages for a lane wait as its input, so one for a shared part could overtake them: a node might testify without the claims of an update that came first.
The lane therefore takes its input, and is merged, before any shared message is handled.

## Cost

`BenchmarkCall/game`, before and after. Frames (2.96), messages, turns (5.06), syncs and bytes are the same in every digit. Allocations were 28.5 and 27.9, though the first is of a slightly earlier build.

| form | CPU |
| --- | --- |
| Four runs in a turn, and a merge before each frame | the packages concerned rose from 15.1% to 18.2% of the profile |
| Three runs, and an empty agenda isn't merged | 2.9% more, in one pair |
| A merge only before a shared message | 2.5, 2.9, 1.7% more, in as many pairs |

A pair is both builds at once on one core, compared by user time. On separate cores of a busy machine the first form seemed to cost 7 to 10%.
The benchmark has no sockets, disk or sandbox, so a real node's share is smaller.

## What went wrong

- The mutant that merges claims after the sync has started survived the story of a missing claim. The claim was late only on the disk, so the voter must also crash just after its ack.
- The simulator learns what a frame holds from the trace of the messages before it. A lane's are now all traced before any leaves, so the frames after a full one seemed empty, and passed the cuts. No test failed, but one mutant was no longer caught.
- Faults that strike between a message and the end of its turn no longer fired, since the lane's input waits for that end. While one lies in wait, the simulator now has the input delivered at once.
- `HasRoom` asked the network, which can't see a lane's output. It is now told how much waits there.

The simulator can't kill a process in the middle of a merge, so it can't show an early promise that is noted after its frame has left. `mesh/view_test.go` holds that order.

## What several lanes still need

They have since been [built](lanes-on-threads.md).

1. **Sorting.** `Inbox.port` is one port. Choose among several by the envelope's bucket, and give `Audit` to all. Call and consultation numbers must end in a bucket of their lane. `Node.Call` and `Approach` choose by the group's name. `Overtaken` runs every lane, and a malformed message must stop its frame in all.
2. **Calls between lanes.** A router serves a group of its own node, asks `Where` and `ReadAck`, and answers its own entry by plain calls. For another lane's group (the directory, the root, a letter's receiver) these must be messages to the node itself.
3. **The store.** `state.Store` has the census and the next slot, and `keyspace.Flights` is one key. Opening and scanning (seats, wakes, releases, floors, pledges, copies, spools, failures) must skip other lanes' groups. `EndSurvey` counts once every lane has said it.
4. **The node's uses of `n.lane`.** Each goes to the group's lane, or to all. `openLane` lists the hooks. Counters are the lane's own already, and `Status` must add them up.
5. **Shares.** `lane.Limits`, the planner's budget of moves, and the intake's verdict on overload. `openDoor` wraps the runner of the one `Env`.

## What threads need besides

A lane still writes four shared things, which `notShared` lists in `internal/tools/sim/boundary.go`:

| what | needs |
| --- | --- |
| `env.Env`: disk, randomness, runner | One for each lane, over one log. `Network.HasRoom` must only read |
| `turn.reading`, the last of the clock | One for each agenda. The views must go by their lane's, above all in `Time` and `MaxAge` |
| `Turns.bytes`, the count of unsynced bytes | To be summed at the merge |
| `placement.Planner`: a lazy atlas, caches and budgets | The atlas built before a run, and the rest by lane |

Replies to clients are called while the lane runs, so they must become output, or be safe on any thread. `Places` and the natives are the node's code in a lane's run,
where only the simulator's watch keeps them from writing. Callbacks of the runner and the prefetcher, and those of a refresh, run between runs, and so on one thread.
