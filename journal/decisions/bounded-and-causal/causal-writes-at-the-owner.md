# A causal write runs at the owner

**The problem.** Every site ran every write, and showed its pending ones. So two sites could run one request, and each could show its own run. Three wrong answers followed with no fault and no opt-in:
a reader saw [a replaced value come back](../../bugs/causal/reader-goes-back-with-owner-in-reach.md), [another call under a used ID](../../bugs/causal/other-call-under-used-id-is-dropped.md) got no 409, and a write [spent what only a skipped run gave it](../../bugs/causal/write-builds-on-a-skipped-run.md).
We had patched the first twice, and had written proofs that the rest had no fix. A review (by a model) saw what each proof assumed: that a site must take a write by itself. Only a function with local writes is promised that, and only in a cut.

## The options

| design | removes | price | verdict |
| --- | --- | --- | --- |
| Every write runs at the owner | All three | A write from another metro takes 72 ms, not 21, so a group that three metros write is 32% on time | Right for the game, but the level would lose its purpose |
| A site saves at most of the voters, who refuse a second run | The same | The voters are beside the owner, so it is no quicker. Two sites can split the votes | No |
| A repeat first has every site promise not to run its ID | The same, while all are in reach | Most repeats are sent because a site is slow or out | No |
| Puts are ordered by the times in their IDs | Going back | A phone with a fast clock wins | No |
| **The first, and a far site answers a blind write early, but shows it to nobody** | All three | A far write that reads takes a trip to the owner | Built |

A run is blind if it read no key, and asked for neither time nor randomness. All its runs give one result, so it doesn't matter which counts. What made the old design wrong was never the early answer, but showing the write.
[The rules](../../../docs/internals/protocol.md#causal-writes) were first checked on a small model, in 500,000 schedules for each design. The old design showed each anomaly there with no cut.

## What each part gives

Simulated, at the player (`go test ./internal/tools/sim/watches -run '^$' -bench 'Presence/far-18-dense$|WideGroup' -benchtime 1x`). On time is within 30 ms.

| writes | every site runs them | only the owner does (a prototype) | with early answers |
| --- | --- | --- | --- |
| the game's presence updates: on time | 99.994% | 99.995% | 99.993% |
| their median and p99 | 17.5 and 21.0 ms | 17.3 and 22.2 | 17.3 and 22.2 |
| those in a cell that is out | 99.66% | 99.73% | 99.66% |
| one group, from a whole metro | 99.9%, median 19.2 ms | 100%, 24.2 | 99.9%, 22.6 |
| one group, from three metros | 100% | 32.3% | 100% |
| reads of that group | 99.9% | not measured | 97.5% |

The last row is the price of hiding a write. A far client that reads within a round trip of its own write waits for the owner.

| `callcost` | syncs | frames | messages | allocations | bytes stored |
| --- | --- | --- | --- | --- | --- |
| a causal write | 1.76 → 1.01 | 4.4 → 3.7 | 8.1 → 10.0 | 68 → 39 | 2,273 → 2,889 |
| a call of the game | 0.83 → 0.71 | 3.1 → 3.0 | 6.9 → 6.4 | 38 → 29 | 1,233 → 1,183 |

A write used to sync at its site and two buddies, and again in a commit. Now it is only a commit. It stores more, since the owner's own copy takes each write by itself, where it took them in batches.

## What the model left out

| what we met | what we did |
| --- | --- |
| No put with a lifetime was blind. The SDKs asked for the time, and added the lifetime themselves | The import `put_for` takes the lifetime. A module that was built before it is still right, and its far writes go to the owner |
| A forwarded write's expiry holds for one epoch. After a move, each site's next write was turned away once, and 2% of a travelling party's calls were late | The last owner tells its sites of a handoff, and a winner those with streams. None is late now |
| The owner checked the expiry as a call arrived, and at each look while it waited. A call that waited for a site was sent round and round, and ended in `timeout` with no cause | Only a write that is about to run is checked. One that is turned away gets twice as long each time, so a long queue can't starve it |
| A site with no stream isn't asked to close. It showed a deleted group for up to 3.6 s | The owner tells it of a delete or an import too |
| The standby opened its edge's sites on a verdict, and that took their groups over. A standby that stalled gave false verdicts, and 4 of 523 writes were then late at the stalling node | The standby is no longer told of them. Its first call rides a bid. In a cell that is out, reads are as often on time, with a p99 of 20 ms where it was 16; 7 of 2,970 writes were late with it, and 9 without |
| A site learnt that it was cut off only from its next renewal, up to 5 s later | A call that is 100 ms overdue has it ask for a quorum's word. Reads come back at once from the router, so the queues that held them back in case of a cut are gone |

Two choices differ from the model. A cut-off site answers a read that has no token even if it hides one of its early writes, since reading in a cut is promised, and such a caller's own writes are not.
And a site with local writes keeps its buddies when its owner comes near, since it could take no write if it were cut off between two streams.

We considered the cluster's time for the expiry, which would need no epoch. But a wrong clock would then refuse every write, or let a late one run.

## What it costs

- With most voters out of reach a write is refused, or `local`, where two buddies used to give `yes`.
- With local writes, the first write of a cut takes 0.8 to 1.3 s, while its forwarded attempt expires. A call with a shorter timeout fails in that time.
- A write that commits just as its site is cut off runs there too. So a `local` result may be of a run that doesn't count, with no repeat by any client.
