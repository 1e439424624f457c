# A site that has taken a local write shows an old state while one link is cut

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** A cut healed but for the link between a site and the owner. Reads there lacked saved writes 40 s later. With no sheet they still did for 14 s.

**Cause.** A site answered every read alone while it had a sheet, and the sheet ended only when the copy showed it. Calls go round a cut link, but updates don't. With no sheet, the site trusted its copy for 20 s though it knew it to be behind.

**Fix.** Once the owner has taken or refused the whole sheet, reads go to the owner. So they do once a copy has awaited a state for 2 s, or awaits one while its link to the owner is down. A sheet that is saved no longer keeps its copy from being dropped.

**Test.** The stories "a cut heals but for the link to the owner" and "a site with no sheet loses its link to the owner", with their mutants.

A site with no sheet learns that it is behind at its next renewal. So as after a takeover, a write may take some 4 s to show there.
