# A dead site made a withdrawn hook run on a group that nobody had called

**Found by** an independent tester (a model), working on recent fixes. No release had it: [an earlier fix](call-at-cut-off-site-owes-no-migration.md) caused it.

**How it showed.** While a site was dead, a hook that deletes keys was deployed and dropped. The group's next call kept it on its old code. When the site came back the hook ran, and deleted a later write too.

**Cause.** The owner took a silent site for one that had been read under the hook, and stored that the group owed it.

**Fix.** That part is undone: silence stores nothing. A write runs the current code, and skips the hook. Until then reads get the old code, which fits the keys whether or not the site was read.

The same mistake was in a site's report. It gave only the last read, so a read in a cut from after the drop counted as one under the hook. A site then reported bursts of reads, until [we removed such reports](late-report-runs-withdrawn-hook.md).

**Not chosen.** The owner could run writes on the old code too, and decide once the site is back. A dead site would then keep new methods from the group, and a skip would leave those writes in a form that the new code may not read.

**What we got wrong.** The first try also removed the short wait for sites that are up, and gave reads the new code. A story failed, and the earlier bug's script read an empty group just after its cut had healed.

**Test.** The stories "a bad hook comes and goes with no call, while a site is out" and "a bad hook comes and goes between two reads at a cut-off site".

**Cost.** The earlier bug is open again for a site with a stream, if its group is written before it is back.
