# After a second restart, a player could not take its writes from a cut-off site

**Found by** an independent tester (a model), trying to break the fix of [repeated-writes-lack-what-was-seen](repeated-writes-lack-what-was-seen.md). No release has it.

**How it showed.** An app restarted at a cut-off site, and its four repeats were local again. After another restart in the next cell, only the first could be saved.

**Cause.** The site's answer to the first repeat covered all four runs. The client kept that as what the second had seen, so the second depended on itself.

**Fix.** A repeat that is local again keeps the tokens that it was handed.

**Test.** The conformance story "repeats that are local again are handed over again".

**Cost.** None. [Another trigger](rest-of-repeats-waits-for-site.md) stays open.
