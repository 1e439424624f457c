# In a restored cluster a hook got another `from`, and converted a group twice

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** The fifth release had rolled a function back as version 3, and a hook was written against that number. In a cluster restored from a later backup, the hook was told 1.

**Cause.** Such a rollback keeps its own number only while it isn't marked as deployed by a later release. A restore gave every version that mark.

**Fix.** A version that gets its number from the backup gets its mark from there too, from cluster version 9.

**Test.** `TestARestoredHookOfTheFifthReleaseIsToldTheSameVersion`.
