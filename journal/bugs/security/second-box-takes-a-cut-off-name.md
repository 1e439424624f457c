# A second box takes the name of one that is only cut off

**Found by** the project's own analysis of [names](../../decisions/outages/one-box-a-name.md).

**How it shows.** An edge is cut off, and answers causal writes `Saved: local`. A second box is started under its name with an empty folder. The first one's disk is retired, and those writes were lost, even if it came back.

## Why they can't be applied unaided

An empty folder under a known name is how a destroyed disk is replaced, unaided. From outside, a box that is cut off sends what a destroyed one does: nothing. So either each replacement waits for a box that may never speak, or the cut-off one counts as a lost disk.

Taking its writes when it returns would come too late. By then its streams are sealed, and sessions have been told `session_lost`, so clients have sent them again or gone on without them.

## Fix

We first took that for a proof that the writes must be lost. It only shows that a person must decide. The box now brings them back, and the group [keeps](../../decisions/bounded-and-causal/kept-writes.md) those that have no record.

| way to bring them | against it |
| --- | --- |
| The condemned node pushes before it stops | Peers refuse its disk, and answer the name's other holder. It would also be out for as long as any of its groups is |
| Its next, empty store inherits the spools | A box that gives way to a running namesake has no next store |
| **They go into `salvage.json`, and from there to a seed, on a connection of their own** | One more protocol |

The file is written before the store is set aside. The seed pushes the writes as a buddy would, so those of a stream that is still open are simply merged.
A box that gives way tries for 10 s before it exits, and again at each start. One that never returns is a lost disk, and so is a store that is too damaged to open.

**Test.** The story "a box returns after a second has taken its name", `TestABoxThatGivesWayHandsInItsLocalWrites` in `server`, and `e2e/kept_test.go`.
