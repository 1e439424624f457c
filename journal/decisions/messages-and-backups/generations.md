# A restore revives a deleted group as a new generation

A restore in place must bring back the trades that have ended since its backup, under their names. But nodes that were out may still hold such a group's voters and copies, and releases for it may still be on their way.

| option | verdict |
| --- | --- |
| Keep deleted groups' voters, and undo the mark | Every trade would cost its replicas for good |
| Wait until every node has dropped the group | Some edge is always out |
| Add a generation to every message of the core | Many changes of format, on the path of every call |
| **Put the generation in the numbers that are there** | Taken. No message changes its form |

The directory replaces a deleted entry by that of the next generation. The top 24 bits of a config's number, a round and a sequence number hold the generation, and so do the serials of its first voters. [The protocol](../../../docs/internals/protocol.md#generations) has the rules.

The group gets a new `Born`, so sessions, feeds and archives see what they would after a restore into a new cluster.

**Costs.**

- A revived group's numbers take six bytes each, in updates and in tokens.
- A minted name that has been revived keeps its entry and its tombstones for good, as a chosen one does.
- Between a group's deletion and its voters' release, `not_found` takes a read of the directory, and is `no_quorum` while that is out. It always did after the release.
- A revived sender can't tell which of its saved messages a kept receiver has taken since. It keeps those as "may have run".
