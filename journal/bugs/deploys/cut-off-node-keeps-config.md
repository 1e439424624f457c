# A node that is out of touch runs calls with the old config

**It breaks no promise.** Found by a review (by a model) of [the guide](../../../docs/guide/live.md).

**How it shows.** `config set` returns while some nodes are cut off. Their calls go on reading the old value, strict ones too, until just after they are back.

**Why that is allowed.** The config is no part of any group, and no level's promise covers it. Since it was added, the command has promised only that every node in reach has the change. Each run reads one value, and its effects commit in the group's order, so the group's own history stays linearizable. The guide says to keep in the group whatever must hold from one exact moment.

To promise more, either the command would wait for every edge, of which 2% are always out, or each call that reads the config would ask the root, which misses the 30 ms.

A strict group can't go on like that for long: an edge that reaches no regional [stops owning groups](../../decisions/old-disks/a-lease-for-recoveries.md) within five minutes. Bans are a matter of security, and are [listed](closed-method-stays-open-in-cut.md).

**Test.** The story "the config changes amid moves, cuts and crashes" demands the new value at every level within seconds of the faults' end.
