# A migration committed twice

**Found by** an independent tester (a model), working on functions.

**How it showed.** A migration waited for a worker while its group moved away, was migrated there, and moved back. It then ran again: 7 gold became 700 cents, and then 70,000.

**Cause.** A run that comes back to a changed group is served again. Calls, messages and timers then look again whether they are still wanted. A migration didn't.

**Fix.** A migration ends without effect unless its group is still outdated. See [the owner's one order of checks](repeat-refused-after-deploy.md).

**Test.** The story "a migration comes back from a worker after the group has been migrated elsewhere", and the mutant "a migration runs again".

**Cost.** None.
