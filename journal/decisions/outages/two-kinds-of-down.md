# Two kinds of "down"

## The problem

A verdict is one node's own, and comes within milliseconds. It was meant only to steer calls, but four kinds of work that grows with the groups started from it: repairs, audits after a return, searches for lagging voters, and copies of the table of owners. So one broken link, or a host that stalls, kept a cluster busy with no calls. At full size `status` showed many edges that could not reach some others.

## Options

| option | verdict |
| --- | --- |
| The root declares nodes lost | Not built. Each loss would be a write that every node reads, and nothing could be repaired without the root, not even the root |
| A follower asks the owner's node whether it reaches the lost one | Not built. It ends the touches, but both ends of a broken link still replace each other's voters |
| Followers never join in a repair | A reviewer's probe passed the script, but then nobody finds a voter whose idea of the owner is wrong |
| **Ask the silent node's watchers and nearest neighbours, and go by most of those that answer** | Built, in `liveness/inquest.go` |

A witness answers only on evidence: with how long it has found the node down, or once the node has answered its ping. The asker counts as one, and waits 10 s for all answers: at first, two witnesses with broken links made any short outage a loss, by answering first. With no answers it goes by its own clock, which stands still while it is paused or hears no other domain.

| state of a peer | from | may start |
| --- | --- | --- |
| down | a verdict | steering, and the takeover of a group that is called |
| down past doubt, and not *disputed* | 150 ms, unless half of the witnesses reach it | the takeover of a group with work due, by its successor |
| *lost* | most have missed it for 35 s, and it [hasn't been disputed](../../bugs/strain/flapping-witness-restarts-repairs.md) for as long | searches and repairs |

A touch for a group whose owner is disputed goes by way of another voter. If that one can't reach the owner either, it takes over.

This replaced the two clocks of a loss, the recount after a node's own outage, and the `audit` message, by which any one peer had a node look up all its replicas.

## Cost

A node asks five witnesses every 5 s for each peer that it finds down. It asks after 100 ms only if no other node has seconded its verdict, so a real outage's first second has no new message.

A broken link is no longer repaired around. The groups that one end owns keep a voter at the other, which gets no writes until the link is back. They can bear one fault less meanwhile. A busy one still [replaces it](../../../docs/internals/placement.md#when-a-group-moves) if its calls are late.

Until the cluster is at version 9 nobody is asked, and each node goes by its own clock.
