# A stolen edge can read or change any group (open)

**Found by** the security review, and stated in [the docs](../../../docs/security.md#a-stolen-edge).

**How it shows.** A token is checked only by the node that a request enters at. An edge whose software skips that check is obeyed by every owner, until it is revoked.
It is [kept from the platform](../../decisions/clients/containing-a-stolen-edge.md) and from operators' calls, but it needs neither to call a method, to subscribe to a group, or to send a seat an update.

**Cause.** A call between nodes carries no proof of who made it. A seat takes an update from any sender, and the directory takes a config from any.

**What would narrow it.** Owners could check the caller's token, once for each token. Seats could hear only the voters of a config that they hold or the directory confirms, and the directory only a voter of the last.
That would confine the edge to its own seats, to the groups that tokens passing through it may call, and to the receivers of their messages. The last is still wide: a forged trade can fill any inventory.
A full fix needs a protocol that bears nodes which lie, or keeps edges from holding state. None of this was built.

**The authority** can't be rotated either. That breaks no promise: `rotate certificates` and `revoke` don't claim to outlast a stolen regional, and the docs give the remedy, which is a restore into a new cluster.

**Test.** `TestAnEdgeChangesNoGroupWithoutAToken` is expected to fail. It used to ask for a delete, which is now refused, so it calls a method.
