# A stolen edge can read or change any group (open)

**Found by** the security review, and stated in [the docs](../docs/security.md#a-stolen-edge).

**How it shows.** A token is checked only by the node that a request enters at. An edge whose software skips that check is obeyed by every owner, until it is revoked.

**Cause.** Nodes trust each other: a call between nodes carries no proof of who made it.

**Why no small fix exists.** Having owners check the caller's token would stop only the way that the test takes. Any edge may also become a voter or the owner of any group, since groups follow their callers, and the protocol believes what a voter says of its state.
A fix needs a protocol that bears nodes which lie, or keeps edges from holding state. Either is another product, and neither was built.

**The authority** can't be rotated either. That breaks no promise: `rotate certificates` and `revoke` don't claim to outlast a stolen regional, and the docs give the remedy, which is a restore into a new cluster.

**Test.** `TestAnEdgeChangesNoGroupWithoutAToken` is expected to fail.
