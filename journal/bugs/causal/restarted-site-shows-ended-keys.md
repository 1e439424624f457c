# A cut-off site that restarts shows local keys that have ended

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** A key of 6 s on a sheet was back 20 s after its put, each time that the site's process was restarted.

**Cause.** As [with the code](new-code-reads-old-sheet.md), the call's wake was the bare copy's. So nothing seemed due, and a node in doubt of the time let the read pass. Its answer also forgot the ends that the session had seen.

**Fix.** The wake comes from the state that the site shows, and an answer keeps its call's date of ends.

**Test.** The story "a key of a sheet ends, and its site's process too".
