# A session is told that its saved local write is lost

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** A group took 1,024 more sheets from 22 edges while a phone was away. Her flush then got `session_lost`, though her key was there.

**Cause.** A group kept one row for each sheet, in a ring. A forgotten sheet looked like one still to come, and its site said that it didn't hold it.

**Fix.** A sheet's name has a random part and a serial. A site draws the part anew when it starts or drops a sheet, so a merged serial shows that all earlier ones were saved. A group keeps one row for each part. Tokens are as they were.

**Test.** `TestAGroupRemembersAllSheetsOfASite`, and the story "a site drops a sheet, and its next is saved", with its mutant.

**What failed.** Using the copy's Seq as the serial. A copy that is fetched again from a deposed owner can go back, and its sheet would pass for saved.

**Cost.** Cluster version 9. The ring still turned after 1,024 other sites, or runs of one, and [has since gone](sheet-is-forgotten-after-many-restarts.md).
