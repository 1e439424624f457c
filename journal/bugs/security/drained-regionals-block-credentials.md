# Drained regionals that were off held up every change of credentials

**Found by** an independent tester (a model), working on the cluster's time.

**How it showed.** With three of six regionals drained and switched off, `credentials add` and `revoke` ended with an unknown outcome, and the revoked edge was not removed.

**Cause.** A change [waits for most regionals](ended-join-token-gets-authority.md) to save it, and drained ones counted.

**Fix.** Most of the active ones will do too. To count only those was the first try, but then one dead regional of three would stop changes during another's drain.

**Test.** `TestACredentialChangesWhileADrainedRegionalIsOff`.

**Cost.** A seed that can't read the root must hear from half of the active regionals, as well as half of all.
