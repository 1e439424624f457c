# A named reader missed, with no 410, writes that were saved in a cut

**Found by** an independent tester (a model), working on deploys.

**How it showed.** A group took three writes in a cut, after a deploy had turned its complete feed on. The reader got none of them, and no error.

**Cause.** That of [a find by another tester](complete-feed-misses-writes-after-its-deploy.md), which has the fix and the test.
