# A cut-off owner closed its own site

**Found by** an independent tester (a model), trying to break [the closing of streams](../deploys/deploy-loses-causal-adds.md).

**How it showed.** A function with a migration was deployed, and a group's owner was then cut off. After one read there, its site refused `local` writes for the whole cut.

**Cause.** The read had the owner end its streams. Its own site obeyed, but neither the seal nor a new stream could commit.

**Fix.** An owner asks for that only once a quorum has confirmed it. The same mistake had a second form: a site that was asked to end, and lost the owner before it had, took no writes though its stream was still open. It now goes on.

**Test.** The simulator's stories "an owner with a site is cut off after a deploy, and read at once" and "a site is asked to end its stream, and is cut off before it has".

**Cost.** One more round trip before a migration, a delete or an import. A cut that begins between a site's closing and its next stream still leaves it only reads.
