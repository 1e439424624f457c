# A deposed owner refused calls for a migration that had since succeeded

**Found by** an independent tester (a model), working on functions.

**How it showed.** An owner was paused beside a bad deploy. After the rollback, a takeover and an acknowledged write, it still answered reads with the migration's 422.

**Cause.** A failed migration commits nothing, and its refusal was sent without asking a quorum.

**Fix.** It is confirmed as a method's own refusal is. See [the owner's one order of checks](repeat-refused-after-deploy.md).

**Test.** The story "an owner is cut off just after a migration has failed". A first version paused the owner, and passed without the fix.

**Cost.** One round among the voters for each such refusal.
