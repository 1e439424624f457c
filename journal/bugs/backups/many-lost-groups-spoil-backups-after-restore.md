# Beside many lost groups, a restore made a day's backups partial

**Found by** a developer (a model), reading [the fix for a few](lost-group-spoils-backups-after-restore.md).

**How it showed.** A backup held groups that had since been lost for good, and some node counted over eight of them. After a restore in place, backups said for a day that they were partial.

**Cause.** The restore learnt from `status` which groups were lost, and each node names only eight. It took the others for groups that another run could put in place.

**Fix.** An inspection that finds no quorum says whether the group will never answer. If `status` counts more lost groups than it names, the restore inspects those that failed.

**Not chosen.** To go by the counts could hide a restore that is really unfinished.

**Test.** `TestARestoreIsNotMendableForALostGroupThatNoStatusNames`, which failed without the fix, and `TestStatusNamesAGroupThatHasLostMostOfItsVoters`.

**Cost.** Such an inspection fails later, since its node first asks the directory and the group's voters.
