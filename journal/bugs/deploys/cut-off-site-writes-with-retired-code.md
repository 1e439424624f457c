# A cut-off site went back to retired code, whose writes nothing migrated

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A group was idle while version 2 brought a hook and version 3 dropped it. A site that had been answering by version 3 was cut off, and took a write by version 1. The write merged in the old form, and its client never saw it again.

**Cause.** A site couldn't tell a hook that its group had skipped from one that the owner had postponed unseen, and assumed the second.

**Fix.** The owner [records the skip](../../decisions/deploys/which-migration-is-owed.md) when a site subscribes or renews, and that site goes on with the current code.

The same loss had two more ways, which we found in the simulator:

- Only a cut-off site was called while the hook was deployed, so the owner never postponed it. A merge of the old code's write now begins the migration, or makes a dropped one owed.
- The site had not heard of the skip, and the owner had written by version 3 when it returned. The owner now runs such a write's call again under the group's code, or keeps it among the failures if that has no such write.

**What we got wrong.** At first the owner recorded the skip whenever all sites were up. A returning site's renewal overtook its writes in one take of twelve. The owner now goes by what each site reports of its pending writes.
We also had a site refuse writes if it was cut off before it heard of the skip. Running them again at the owner made that needless.

**Test.** The simulator's stories "a site opens after a migration has been dropped, and is cut off", "a site is cut off before it hears whether its group has skipped a dropped migration", "only a cut-off site is called while a migration is deployed" and "a migration is dropped, and its group called, while a cut-off site holds the old code's writes". Each failed without the fix.

**Cost.** A field in the header, at cluster version 7. A group that skips a hook makes one more commit for each site, and one for itself.
