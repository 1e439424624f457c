# A deploy that never wrote a group still drops a site's writes

**Open.** **Found by** an independent tester (a model), working on the fixes to cut-off sites.

**How it shows.** During a cut, a version with other local keys is deployed and rolled back. The old code then writes the group, and the site's writes are dropped. The sessions get `session_lost`. The sixth release drops them after any deploy.

**Cause.** `OldestAlike` needs an unbroken line of versions of one form, whether or not they have written the group.

**To try.** Compare the group's last writer with the new one, and extend the line from that. No attempt has been made: it changes which sheets fit, so it must first pass the model of sheets.

**Test.** `TestASheetOutlastsADeployThatNeverWroteItsGroup` is expected to fail.
