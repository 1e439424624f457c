# Deploys while a site was down took edges past their memory

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Seven deploys beside a dead site took edges of 256 MiB to 400 MiB, and its return stalled the group.

**Cause.** Each migration kept a copy of all values for the absent site, and one write deleted all the copies.

**Fix.** [No copy is kept any more](../deploys/deploy-loses-causal-adds.md). Those that the second release has left are deleted 1 MiB of keys at a time.

**Test.** The simulator's story "the old code serves at the other sites while one holds up a migration". `TestFormerValuesAreForgottenInParts` in `state`.

**Cost.** See that entry. Copies that are left over go only as sites come and report.
