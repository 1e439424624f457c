# A deploy didn't retry the failures of a dead owner's idle groups

**Found by** an independent tester (a model), working on the core.

**How it showed.** After a mending deploy, failed messages and timers waited out their backoff, of up to five minutes, if their group's owner was down.

**Cause.** Only an owner lists the groups that keep failures, and walks the list after a deploy.

**Fix.** After a deploy each node also searches its seats, beside its turns, for such groups that others own. It probes their owners, and has the work tried again where one proves to be down.

**Test.** The story "a long bad deploy ends while the idle sender's owner is dead".

**Cost.** One search of each node's seats for a deploy. Those retries come 2 s after it.
