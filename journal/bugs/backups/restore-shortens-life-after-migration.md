# A restore gave a migrated group a shorter life span, and it was deleted

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A new cluster was given the game's last code, whose span was short, and then a backup. Groups that had had a year to live were deleted.

**Cause.** A restore begins no life for a group whose code the cluster lacks. That was judged by a version of zero, but a group that has had a migration counts as written by the first version that has its steps.

**Fix.** It is judged by whether the state will count as written by its true writer.

**Test.** `TestStateFromOtherVersionsKeepsItsLifeAndItsForm`.
