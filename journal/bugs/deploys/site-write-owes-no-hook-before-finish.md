# Before an upgrade was finished, a site's write owed no hook

**Found by** an independent tester (a model), working on recent fixes. The fourth release had it, and [a fix](late-write-runs-withdrawn-hook.md) brought it back.

**How it showed.** At cluster version 6, a cut-off site took a write under a hook, which was then dropped. The new code didn't find the group's keys.

**Cause.** The write's time was held against the dates of deploys, which have none before version 7.

**Fix.** If the deploy that dropped the hook has no date, any write of earlier code owes the hook.

**Test.** The story "a cut-off site is written while a hook comes and goes, and deploys have no dates", which failed without the fix.

**Cost.** For such deploys, a write from before or after a withdrawn hook [runs it too](late-write-runs-withdrawn-hook.md).
