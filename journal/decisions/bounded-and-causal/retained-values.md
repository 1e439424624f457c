# Retaining expired values for late writes

A cut-off site's write may be merged long after it ran. Keys that it ran on may have expired by then, which [lost adds](../../bugs/causal/late-renewal-drops-saved-add.md) and [spoilt second runs](../../bugs/causal/rerun-misses-keys-that-expired-since.md).

**Decision.** When a value expires in a causal group with an open stream, it moves to a key that no call sees. It goes once every stream has seen a later age, as request records do. A merge applies a write to the live state as before. It also replays it, at the write's own time, on the values that were alive then. A result that has ended by now is retained. One that hasn't is a counter that was prolonged in time, and its unseen adds go to the live key.

| option | verdict |
| --- | --- |
| Leave ended keys in place | They would fill the group during an outage, slow its scans, and hide their end from watchers and feeds. A new value under the key would still destroy the old |
| Log with each write the entries that it read | A scan would log the group with each write, and a late put would still miss the owner's adds |
| Keep for an operator every write that may have read such a key | Nearly all of a long cut's writes, in a group with lifetimes |

**Cost.** Cluster version 7. In a group with streams, each expiry writes up to three more keys, and later deletes them. Retained values don't count in the group's size: they are what expired in the last 20 s or so of writes, or during a site's outage, until 200,000 writes have passed it by. They have [a limit of their own](../../bugs/causal/retained-values-have-no-limit.md). We didn't measure the time.
