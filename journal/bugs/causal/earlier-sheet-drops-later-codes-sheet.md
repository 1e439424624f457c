# Of two sites' first writes to a new group, those under the later code are dropped

**Open.** **Found by** an independent tester (a model), working on the fixes to cut-off sites.

**How it shows.** A group has never been written. One site takes a write in a cut, a version is deployed, and another site takes one in a cut of its own. If the first is back first, the second's writes are dropped. The sessions get `session_lost`. The sixth release drops them after any deploy.

**Cause.** The first merge gives the group the earlier version, and `Sheet.clashes` refuses any sheet of a later one.

**To try.** Let a listed sheet of a later version of the same form change the code, as a write would. Its site must then keep it too. No attempt has been made: it changes which sheets fit, so it must first pass the model of sheets.

**Test.** `TestTwoSitesFirstWritesAreSavedAcrossADeploy` is expected to fail.
