# The simulator's seeds missed a migration that runs twice, and a key that comes back

**Found by** switching off those rules, and playing 500 seeds for each. None failed; only stories did.

**Cause.** 300 seeds had 53 migrations between them, and no client watched a key end.

**Fix.** Every seventh seed ends with a lottery, in that seed's own cluster: half of all runs are slow, among moves, takeovers, deploys, keys that end and clocks that differ. It comes after the seed's verdict, so the rest plays as before.

**Test.** `TestEveryMutantOfMigrationsAndExpiryIsCaughtBySeeds`. Seeds 7 and 21 catch its four mutants. That of reads which share a request ID is still left to its story.

**Cost.** Twenty simulated seconds in those seeds.
