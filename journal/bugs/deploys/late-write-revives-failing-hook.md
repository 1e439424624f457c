# A site's late write brings back a failing hook that was dropped

**Found by** a developer (a model), looking for [the same mistake](late-report-runs-withdrawn-hook.md) in writes.

**How it showed.** A cut-off site took a write under a hook that throws. The hook was dropped, and the group answered reads. Once the site was back, its calls failed with the hook's error.

**Cause.** The write makes the group owe the hook, as a postponed one, and a failure doesn't end that. A rollback does, and so does a deploy with a hook that works.

**Not chosen.** The failure could end the debt. But a good hook may fail on one group alone, and the new code would then write on that group's old keys.

**Fix.** A site's write makes a group owe nothing. Migrations are [a list that only grows](../../decisions/deploys/migrations-as-a-list.md), and a step always runs from the current code, so the deploy that mends it holds for every group.

**Test.** The story "a bad step is emptied while a group's site is cut off".
