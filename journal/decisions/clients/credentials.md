# Credentials that a stolen edge can't use or undo

**Problem.** 1,200 boxes stand at cell sites, and some will be stolen. Rotation and revocation have to travel through
the cluster's settings, which any node can write by speaking the protocol. Nothing here was measured: these are
arguments, and `internal/server`'s tests hold the result to them on running clusters.

| question | chosen | rejected, and why |
| --- | --- | --- |
| who can issue certificates | regionals, which get the authority through a join token of their own | one join token for both kinds: it is typed into edges, and would fetch the authority |
| how a joiner knows its seed | the token holds the root's fingerprint, and the seed must be a regional | any node of the cluster: a stolen edge could collect join tokens |
| the admin token on nodes | its hash | the token: it would be on every disk |
| when certificates end | by a serial that a rotation raises | by date: a box with a dead clock battery would be locked out |
| how a change spreads | one record, signed by the authority, that merges | a plain setting: an edge could write its own admin hash |
| revocation | the name is banned for good, in that record | the member's standing: the edge can write that, and it can be undone |

My first record was last-writer-wins with a serial. Two regionals that changed it at once would have lost one change,
perhaps a revocation, and an edge could have put an old signed copy back. Now each field merges by itself, nodes only
ever merge, and a regional that knows more than the setting publishes again.

Rotating certificates first refused the generation before last. Two quick rotations would then have locked out every
node that was slow. It now has two steps, and takes the second only when each node says that it has saved a new one.

A rotation whose answer is lost can leave an admin token that nobody knows. Hence `reset-admin-token`.

**Not solved.** Until it is revoked, an edge with altered software can change any group, as replication trusts peers.
It also sees the tokens of those who call through it. The authority can't be rotated.
