# A watch showed the old code's result for 9 s after a deploy

**Found by** an independent tester (a model), working on the clients and the SDK, as leads without a script.

**How it showed.** A deploy changed what a read gives. Its watchers saw that only when their held reads ran out.

**Cause.** A read is held until the group's version passes, and a deploy without a migration changes none.

**Fix.** After a deploy, the owner of a watched group raises its version, as it does when a key ends. A node spreads that over a second.

The first fix ended the held reads at the same version. That broke the promise that a read is held until the version passes, and the simulator's seeds showed it.

**Test.** The story "a deploy changes the code of a read that is watched".

**Cost.** One small write for each watched group at a deploy.
