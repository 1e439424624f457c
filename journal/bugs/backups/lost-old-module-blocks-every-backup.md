# With a piece of old code lost, no backup could be made

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Two of five regionals were lost, and with them most of one piece of an earlier version's module. Every player's group worked, but `backup` failed for good, and `recover` refused the piece.

**Cause.** A backup stopped at the first module that it couldn't read, and no group of the platform's own could be recovered.

**Fix.** `recover` takes a piece of code from a sound replica, with no wait: it never changes, and the module's hash is checked at each read. A backup names a module that it can't read, and is partial. A restore of that deploys only the function's current version. No other code stands in, since rollbacks and hooks go by the code.

**What is left.** If the lost module is the current one, or the function has a `Migrate` hook and so needs every version, the restore names that function as failed, and restores the others. Its groups are in the file, and go in once the operator has deployed that module again.

**Tests.** The story "a piece of code loses two of its three regionals, and is recovered", and `TestABackupThatLacksAnEarlierModuleIsPartialAndCanBeRestored`.
