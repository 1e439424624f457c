# Each lane numbers its own writes

## The problem

Lanes were to take their turns beside each other, with no barrier, while the node kept one log and one count of syncs. Three things had relied on the barrier.

- An update leaves before its owner's sync, and names the count from which the owner's disk will hold it. The follower keeps an unconfirmed write until it has stored that count. A count that is too low lets [an old disk](old-disks.md) pass.
- A record of the log held whole turns, with the evidence that they rely on. So did each layer that went to Pebble.
- A node vouched only after every lane had handled the messages that came before.

## Options for the marks

None but the last was built, so the costs are reasoned.

| option | cost |
| --- | --- |
| A log for each lane | Fixes their number on disk, and multiplies the evidence about old disks |
| A turn *holds* the open mark. The hub closes it, and syncs after the last holder | Our first plan. A busy node's syncs run back to back, so each would start late by the rest of the slowest lane's turn. One slow guest or cold read delays every lane's writes |
| A turn takes the open mark, and a lane that misses its sync lags by one | A busy lane nearly always misses with some turn. Its earlier turns have the same mark, so they would wait a whole sync more |
| No bound at all: a turn that has missed its sync keeps its frames until the next has ended | Puts the two disks of a write in series for those turns. And a bid names its count in an earlier turn than it writes |
| **A lane has its own marks, and names a bound** | Chosen |

A mark had two uses, and only one needs the node's count. A lane's own waits need just an order, so each lane counts for itself, and a sync covers whatever has returned.
A peer needs only a count that is *no lower* than the true one. So a detached turn names the second sync after the next, and the hub holds that one back if the lane is still out.
A sync then waits only for a turn that has outlasted two others. The price is that a peer keeps some unconfirmed writes for two syncs longer. A node on one thread names exact counts, as before, and no format changed.

## The rules

| rule | without it |
| --- | --- |
| A sync covers a lane's marks only as far as its last return | A write is confirmed before it is synced |
| A detached turn names the next count plus two, and that sync waits for its return. A bid is won only if its count covers that | An unconfirmed write lapses before the disk holds the write |
| A lane's writes and its guard's view join the log in one turn of the hub, before its frames leave | A crash keeps a write without its evidence |
| A lane that finds a peer's count stored already waits for the sync that holds it, under a mark of its own | It commits on another lane's evidence, which a crash loses |
| Each sync stores an owner's writes in flight as they were when its lane was detached | The lane strikes one off, and the stored count that replaces it isn't in that record |
| An early promise is logged at the return, under the next count | Under the count that it names it takes another sync's page, as there are only two |
| The hub parks the lanes before it vouches | A lane counts a vote that the vouch didn't show |
| A layer retires only while no lane is detached | Pebble has a part of a turn |

[A model](../../../experiments/marks-model/README.md) searched 4.6 million states of these without a fault, and noticed each of 15 ways to break them. It was written just after the code, and changed no rule.
Its first version ran out of memory, since an empty turn raises a lane's marks for ever.

## The store

A detached lane puts its writes straight into the shared layer, in batches of up to 64 under the layer's lock, and reads Pebble through an iterator of its own. So a cold read holds up nobody, where a fork took one lock for the whole store.
It also encodes its part of the log. The hub only copies that at the return.

| option | why not |
| --- | --- |
| A private layer over the shared one, until the return | Every write call looks for a repeat below the cache, so nearly every write would be inserted twice |
| A layer for each lane | The hub and a new run read all lanes' keys, and Pebble's tables need them merged in order |
| Retire at any time, and commit once the open turns are in the log | Replay mends a part of a turn, but not if the log's last records are damaged |

Retiring needs all lanes parked, a few times a minute. Ticks park them 40 times a second anyway.

## How it is checked

A count that is named too low shows in a history only if a disk goes back to within a sync or two of it. So the simulator checks every update's count against what that sync holds.
Six mutants remove the rules for marks, evidence and vouching, and the stories in `sim/lanes/marks.go` catch them. The rule for layers has a test that cuts the power of a real store amid detached lanes.

Two of those stories at first let their mutants live. One dropped the notes without which the old disk could never vote. In the other a hedge told a third voter the count, and that exposed the disk.
