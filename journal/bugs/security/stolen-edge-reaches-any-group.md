# A stolen edge can read or change any group (open)

**Found by** the security review, and stated in [the docs](../../../docs/guide/security.md#a-stolen-edge).

**How it shows.** A token is checked only by the node that a request enters at. An edge whose software skips that check is obeyed by every owner, until it is revoked.
It is [kept from the platform](../../decisions/clients/containing-a-stolen-edge.md) and from operators' calls, but it needs neither to call a method, to subscribe to a group, or to send a seat an update.

**Cause.** A call between nodes carries no proof of who made it. A seat takes an update from any sender, and the directory takes a config from any.

**What has been taken from it.** It can no longer [vote in others' names](vote-is-believed-from-anyone.md). From cluster version 9 the directory lists groups only for regionals, so a thief must know or guess each name that it goes for. The story "a stolen edge lists a function's groups" has that rule's mutant. Likewise a node tells only regionals of its functions' logs, its late and failed calls, and its failing groups, which hold players' names and data. An edge passes an operator's `list`, `logs` and `calls` to a regional. If it reaches none, the last two show only that edge's part. `TestAStolenEdgeReadsNoOtherNodesLogsOrCalls` failed without that.
Status stays open to edges, since an operator needs it most when the regionals are out. To send the admin token along with the question would hand it to every thief.

**What has a fix that has not been built.** Its reach to *any* group is no law of nature, so this bug is not marked "No fix". These need no protocol that bears lying nodes, but each changes the messages between nodes, or their cost:

| it can | a fix |
| --- | --- |
| call any method as anyone, or copy any group | Owners check the caller's token, once for each token |
| overwrite or delete replicas of groups that it has no part in, or their entries | Seats hear only the voters of a config that they hold or the directory confirms, and the directory only a voter of the last |
| forge messages and a feed's changes in those groups' names | The receiver checks that the sending node is a voter of that group |
| look up any name in the directory, and read others' status | Only regionals may ask, as for operators' calls |
| fill the directory and the root's list | A quota for each edge |
| draw players by a false place | An operator approves each change of place |
| use tokens that pass through it | Clients sign each request, and send no token |
| set the time ahead, with a second one | Only regionals vouch for the time, at the cost of waiting for them |

The first three were worked through, and count only together, so none was built alone:

- A seat that hears only its group's voters must still follow a group that has moved while it was out. It would ask the directory, which takes a config from any edge.
- The directory can't ask for a voter of the last config, since moves are published lazily, and a sound owner may be several moves on. Each config would need the signatures of the one before: a new stored format, and signing in every move.
- With both, the thief still calls a group as the admin until it moves to the thief, who is then its voter by right. So the first check is the keystone. It needs the token, or a proof of it, on each forwarded call, which is several hundred bytes or a cache for each pair of nodes. And the token itself would then reach every owner, so a thief would collect far more of them than it does now, and servers' tokens call any group. Only tokens that are bound to their requests avoid that.

That would confine the edge to its own seats, to the groups that its callers may call, and to the receivers of their messages. The last is still wide: a forged trade can fill any inventory.
The rest needs a protocol that bears nodes which lie, or keeps edges from holding state.

**Why no check closes it.** A group must be able to move to the edge where its players are, and its owner runs its calls alone. So a thief can become an owner by asking as a sound edge would, and each harm then looks like a sound owner's work:

- *Requests with the endpoints' secrets.* A regional asks the group whether it made the request, and the owner answers. To ask its voters is no better: they hold what the owner wrote. Any function may use any endpoint, so one group is enough. Only running the call again at a regional, with its caller's proof, could tell a false request.
- *What outlasts the revocation.* State that it wrote is committed state, and that includes timers, and messages and requests that have yet to leave. To drop what a revoked edge wrote would lose the writes that it had rightly acknowledged. A bound on ballots would leave it the group's other counters, and its entry in the directory.
- *Tokens.* It is handed them. They would have to be bound to their requests, which changes every client.

**`revoke` doesn't ask what it would strand,** as `remove --dead` does. It must not refuse on that ground: a thief can put a group on itself and a dead node, and so could forbid its own revocation. Once the name is banned its disk is gone for good, so the removal loses nothing more. `status` names the groups that are lost.

**The authority** can't be rotated either. That breaks no promise: `rotate certificates` and `revoke` don't claim to outlast a stolen regional, and the docs give the remedy, which is a restore into a new cluster.

**Test.** `TestAnEdgeChangesNoGroupWithoutAToken` is expected to fail. It used to ask for a delete, which is now refused, so it calls a method.
