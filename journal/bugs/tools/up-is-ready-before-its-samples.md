# An upgraded cluster was up before its samples were

**Found by** the project's own tests, on a busy machine.

**How it showed.** A backup right after `up` on a first-release folder failed with "a function was deployed during the backup".

**Cause.** The first regional replaces that release's samples as it starts. `up` waited only for the samples to exist, and the old ones did.

**Fix.** `up` waits until they are replaced.

**Test.** `TestAClusterIsNotUpWhileItsSamplesAreYetToBeReplaced`.

**Cost.** None.
