# A watch showed the old code's result for 9 s after a deploy

**Found by** an independent tester (a model), working on the clients and the SDK, as leads without a script.

**How it showed.** A deploy changed what a read gives. Its watchers saw that only when their held reads ran out.

**Cause.** A read is held until the group's version passes, and a deploy without a migration changes none.

**Fix.** An owner ends the reads that it has held since before a deploy, spread over a second.

**Test.** The story "a deploy changes the code of a read that is watched".

**Cost.** A deploy runs each held read once more.
