# A shared watch showed a barred player a write from after the deploy

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A deploy with a migration narrowed a read to a group's own player, while a site was out. Another player, who watched at the same entry, got one more result before `forbidden`.

**Cause.** An entry shares an answer among the watchers that have passed the rules of the version which it names. While a migration is postponed that is the old version, and only the first watcher was held to the new one too.

**Fix.** A run of the old code is not shareable if the current version lets fewer call its method. That holds at owners and at sites, and at an entry that has yet to hear of the deploy.

**Test.** The simulator's story "a deploy shuts players out of a shared watch, while its migration is postponed", which failed without the fix.

**Cost.** Each watcher of such a method has its own run until the migration is over.
