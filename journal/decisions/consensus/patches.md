# A fork is patched

## The problem

Loading one metro on real machines, regionals found each other down some 200 times, wrongly and briefly. Each time an heir took the shards, and the old owner was left
with a write that had never committed. No step leads back from such a state, so it was sent each shard whole: about a thousand copies of up to 360 KB. At full size a shard is over 1 MB.

## Options

| option | against it |
| --- | --- |
| Keep the old values of uncommitted writes, and undo them | A read and an allocation for each key of each write, to mend a rare case. Followers fork too |
| Compare hashes of ranges | Both sides read the whole group |
| **Send the keys that either side has written since they parted** | It needs both tails, which are only in memory |

Only the last was built. It costs a usual write nothing, since large groups keep their tails already. The seat applies a patch only if the result has the owner's checksum,
and a failed patch is followed by a snapshot. A seat that has restarted has no tail, and still gets a snapshot. (The steps have since moved to [one history a node](catching-up.md).)

A large snapshot for a seat that holds a state now begins with an empty piece, which costs it a round trip. I first meant to ask the seat beside the first piece. But a seat that is
ahead promises nothing to a candidate, so it may still be writing as it answers. The empty piece deposes it first.

The mutant that undoes nothing survived the first story. The writes that it left in place had never been answered, so they might have applied, and the checker was right to allow them.
It is caught once the group moves on and they vanish again.

## Shards go home sooner

An heir gave back four shards a second, and a false verdict can bring it 300. It now gives back up to 160 a second: 200 take under 5 s in `TestHundredsOfShardsGoBackWithinSeconds`.
A relayed request also waits half a second for a regional that seems down, so a short false verdict moves no shard.
