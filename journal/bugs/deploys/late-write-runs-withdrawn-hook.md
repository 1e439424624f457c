# A site's late write, or its read, ran a hook under which nobody had called

**Fixed in part. Found by** a developer (a model) for the write, and by an independent tester (a model), working on the operator's tools, for the read. No release had it.

**How it showed.** A site took a write in a cut. A bad hook came and went, with no call. When the site was back, the hook ran. So it did if the site was read under a later, good hook.

**Cause.** Any write of earlier code counted as a call under every hook since, whenever it had run. A read was judged by its time, but then made the group owe every hook since its last write.

**Fix.** A read [owes nothing](late-report-runs-withdrawn-hook.md). A write owes [only the hook that was current when it ran](../../decisions/deploys/which-migration-is-owed.md#calls-that-went-without-a-hook). One from before the hook merges as it is. One from after the drop runs again under the current code, as it would have with no cut.

**What remains.** Deploys from before cluster version 7 have no date, so the write still owes their hooks. To owe none [missed good ones](site-write-owes-no-hook-before-finish.md).

**No fix for deploys that only the fourth release saw.** Take two runs in which a cut-off site takes the same write at the same time. In one, the hook comes and goes around that write, and in the other just after it. The site hears of neither, and that release stores no deploy's time, so the upgraded owner gets the same in both. The first must run the hook and the second must not. To refuse would stop the groups of any edge that is out.

Once some nodes run this release, they could each note when they heard of a deploy. That is not built. Such dates are late by a node's own outage, and differ between owners, so they could skip a good hook.

**Test.** The stories "a cut-off site is written before a bad hook comes and goes, or after", "a cut-off site is written by the old code, after a hook that its group skips" and "a cut-off site is written under two hooks, and not under a bad one between them". Each failed without the fix. The case of an unfinished upgrade ended when releases stopped working at versions 5 and 6.

**Cost.** A write from after the drop waits up to a second for other sites.
