# After a restore into a new cluster, the feed reused versions

**Found by** an independent tester (a model), working on backups.

**How it showed.** A player who had joined after the backup played on in the new cluster. Her group began again at version 1, so the warehouse dropped her writes as repeats. `put-back.js` then took 499 gold from her.

**Cause.** Only an import made a version leap, and the backup had nothing of hers to import.

**Fix.** In a cluster that has had a restore, a group's version leaps before the feed first reports it, or resumes after a gap, unless it has leapt before. That report is a `$copy` with `reset`. That also covers a function whose feed is switched on later.

A `reset` alone would not do, since readers skip by the version before they look at it. At first that `$copy` also had `gap`, and groups that the feed already followed leapt too. An independent checker (a model's) reported 466 needless gaps, since none of those groups had missed a write.

**Test.** "A restore begins each group again" in `TestFeed`.

**Cost.** One more change for each new group, for good, also after a restore in place. As for an import, the two clusters' times must roughly agree.
