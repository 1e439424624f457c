# A message from before a restore ran at a node that hadn't heard of it

**Found by** an independent tester (a model), reading [the restore's barrier](undone-message-runs-after-restore.md).

**How it showed.** In the simulator. A restore turned a sender back while its message was on its way. The receiver was one that the restore never saw, and its node lacked the newest catalog. The message ran.

**Cause.** Such a group has no barrier of its own, so it goes by its node's copy, and nothing made sure of that copy.

**Fix.** Every frame shows its sender's version of the catalog, so a node that is in touch knows when it is behind. It then keeps a message from before that version until it has caught up. Three rules put the receiver's node in touch:

- A step of a restore begins only once all nodes in reach have its barrier.
- A shard puts off a birth whose entry lacks the barrier, or may. The entry's call then shows it to the first seats.
- A group under a minted name asks no shard, but the restore's list has called the roll of most of its first seats. So until it is listed, it hears from most of its seats before it runs a message.

**What wasn't built.** A read of the root before each group's first message is simpler. It would put the root in the way of ordinary messages.

**Test.** The stories in `barrier_test.go`, with three more mutants.

**Cost.** One more round among its seats for a message to a newborn minted group. Just after a change of the catalog, a birth or a message may wait for a node to fetch it.

## A client's request that first arrives after a restore

It runs, and that breaks no promise. No node can tell it from a request that was made afterwards, and its client has had no answer to that attempt, so it may take effect at any time.
If another attempt ran before the restore, the restore undid that with its record, or the backup has both. Either way the ID counts once in the restored group.
