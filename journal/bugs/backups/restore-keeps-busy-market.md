# A restore took a busy group for unlinked

**Found by** an independent tester (a model), working on backups.

**How it showed.** A market of a newer function took 1,500 gems, and forgot its idle peers. `restore --overwrite` kept it, and there were 3,000.

**Cause.** The lack of a count was taken for the lack of a link.

**Fix.** If a group of another function has forgotten peers, the restore also reads the counts of the backup's functions' groups. If one side has forgotten senders and the other receivers, a link may be hidden: the group and those beyond it are left as they are, and named. Such a restore [marks what it imports](restore-freezes-unrelated-function.md) as having forgotten, so that the next has the same doubt.

**Test.** `TestAGroupThatHasForgottenItsPeersIsNotTakenForUnlinked` in `internal/tools/operate`.

**Cost.** Such a restore exports every group once. It may exit 1 over a busy group that was in fact unlinked.
