# The fifth release's command still restored with the functions open

**Found by** an independent tester (a model), working on restores.

**How it showed.** That release's `restore --overwrite` ran against a cluster at version 8, and exited 0. It closes nothing, so it could still [erase writes that were answered meanwhile](restore-erases-writes-it-acknowledged.md).

**Cause.** Closing was left to the command.

**Fix.** At version 8 a node refuses a restore's first step unless that has a list of functions to close, or reopens them. Nothing has been changed by then. The node can't close them on the old command's behalf, since that would never reopen them.

**Test.** `TestARestoreThatClosesNothingIsRefused`.

**Cost.** A script that raises barriers over HTTP must send `"close"`.
