# No group could be restored while the login service was down

**Found by** an independent tester (a model), working on backups.

**How it showed.** `restore` exited 1 with "can't read the key set", before any import.

**Cause.** Storing the players' settings fetches their keys, to catch an operator's mistake.

**Fix.** A restore's settings are stored without that fetch: they were checked when they were set.

**Test.** `TestARestoreGoesOnPastAFunctionOfAnotherLevelAndALoginServiceThatIsDown` in `e2e`.

**Cost.** None.
