# Beside many lost groups, a restore makes a day's backups partial (open)

**Found by** a developer (a model), reading [the fix for a few](lost-group-spoils-backups-after-restore.md).

**How it shows.** A backup holds groups that have since been lost for good, and some node counts over eight of them. After a restore in place, backups say for a day that they are partial.

**Cause.** The restore learns from `status` which groups are lost, and each node names only eight. It takes the others for groups that another run could put in place.

A fix needs a way to ask whether one group is lost. To go by the counts could hide a restore that is really unfinished.

**Test.** `TestARestoreIsNotMendableForALostGroupThatNoStatusNames` is expected to fail.
