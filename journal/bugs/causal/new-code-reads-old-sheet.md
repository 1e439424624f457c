# New code reads a site's local writes in their old form

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** A site took a group's first write in a cut, and then heard of a deploy with a migration. The new code read 7 m as 7 cm.

**Cause.** The call's code was picked by the copy's header, which had never been written and so fitted any. It then ran on the copy with the sheet laid over it.

**Fix.** A call takes its code, its wake, its keys and its token from the one state that the site shows.

**Test.** The story "a migration reaches a site whose sheet has its group's first write", with its mutant.
