# Keeping a stolen edge from the platform

**Problem.** Edges stand at cell sites, and some will be stolen. Any node could change the root, so one edge could deploy code everywhere, and revoking it would not have undone that.
The aim: the platform survives, and revoking the edge ends the attack. [Groups](../../bugs/security/stolen-edge-reaches-any-group.md) stay within its reach, and [disks](../../bugs/security/stolen-edge-empties-every-node.md) have their own entry.

## The root

A list of methods that edges may call was the plan, and was far from enough. Each of these went round it, and has a story now:

- Sending the root's seats an update or a release, as its owner would.
- Calling the method as a message between groups, or having a regional relay a directory request as its own.
- Naming first seats for the root or a shard in a call, so that a node with no seat founds another.
- Proposing a shard on itself, or with no seats, which reads as deleted. Overwriting a stored module.
- Answering for the root: directly, through a regional, or by a short cut. Calls are numbered in order, so the number is easy to guess.
- A hint that the root has moved, with an epoch that no later one could pass.
- One frame that shows a huge version of the catalog. The node would have put off births and messages until its next start.

A peer's kind comes from its certificate, since a new member states its own in the catalog. It is looked up only for system groups and operators' calls, so a player's call pays nothing.

## The catalog

| option | why not |
| --- | --- |
| Take news only from regionals | An edge that reaches only its neighbours would fall behind |
| Sign each entry | A page may lack replaced entries, so a thief could leave out its own revocation unseen. Stored entries would need signing too |
| Sign a chain of changes | Nodes would have to keep replaced entries |
| Sign a sum of the entries' hashes | Cheap to update, but a sum can be forged |
| **Sign a hash of all entries' hashes, in order** | 32 bytes of memory an entry, and one pass over them for each change |

The root's owner signs as it answers a read, so nothing stored changes. An upgraded node has a seal with the first change, which is its own restart.
A regional's page is taken unchecked, or a copy that had once differed from the root could never move again. An edge's must bring all the news at once, or a thief could keep spoiling the pages that wait.
A thief could also draw all of a node's requests for news, and answer none. So a node that stays behind for a second asks a regional.
The root's answers no longer take the short cut, which would hand out a seal before its state had committed.

## Operators' calls

Such a call may pass through any seat on its way. Signing it would cost a signature for each group of a backup, and would need a guard against replays.
So the owner tells the entry to send it again, directly. That is one more round trip when a route is old, and the regional must be able to reach the owner.
A move is checked only when it has something left to do: otherwise two that cross could chase each other.

An edge passes the HTTP request to a regional, which checks the token itself. The regional's client URL was the obvious way, but that may be plain HTTP, or closed to edges.
So it goes to the peers' port, under a protocol name of its own, and the standard reverse proxy streams it. Each request has a new connection, whose handshake shows that the regional isn't paused.
An export or an import through an edge now needs a regional in reach, and an import that names no home is born near that regional.

**Tests.** The stories in `stolen_requests_test.go`, with their mutants; `TestAStolenEdgeIsNoOperator` and `TestAnEdgePassesAnOperatorsRequestWhole`.
