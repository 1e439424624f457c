# A revoked edge was offered to players

**Found by** an independent tester (a model), working on tokens and the operator's commands.

**How it showed.** After `revoke e3` and `drain --undo e3`, the stolen box was players' first entry.

**Cause.** A revocation is a ban and the standing `removed`. Standings and entries knew only the second.

**Fix.** A revoked name can have no other standing, and entries leave it out whatever its standing, as after a `revoke` that failed halfway.

**Test.** `TestARevokedNameStaysRemoved`, and `TestEntriesAreNearestThenOwnDomainThenAnother`.

**Cost.** None.
