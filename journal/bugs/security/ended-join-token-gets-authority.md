# An ended join token was handed the authority

**Found by** an independent tester (a model), working on tokens and the operator's commands.

**How it showed.** A regional was down during `rotate regional-join`. As it restarted, it gave joiners with the ended token a certificate and the authority's key.

**Cause.** A seed judged the token by its stored credentials.

**Fix.** A seed reads the root first. If it can't, it lets in only a member's name, and only after half of the regionals have told it what they have saved. A change of credentials succeeds only once most regionals have saved it, so any half knows of it.

**What didn't work.** The plain read of the root that was first proposed: a root that awaits a lost regional is mended by that regional's joining. To ask all other regionals would leave two lost ones waiting for each other.

**Test.** `TestASeedThatIsBehindAdmitsNoEndedJoinToken`. `TestALostRegionalJoinsARootThatAwaitsIt` holds the way in without the root.

**Cost.** No new name joins while the root is out of reach. With half of the regionals down, a change of credentials ends after 10 s with an unknown outcome.
