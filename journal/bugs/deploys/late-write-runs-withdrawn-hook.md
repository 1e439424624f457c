# A site's late write, or its read, ran a hook under which nobody had called

**Found by** a developer (a model) for the write, and by an independent tester (a model), working on the operator's tools, for the read. No release had it.

**How it showed.** A site took a write in a cut. A bad hook came and went, with no call. When the site was back, the hook ran. So it did if the site was read under a later, good hook.

**Cause.** Any write of earlier code counted as a call under every hook since, whenever it had run. A read was judged by its time, but then made the group owe every hook since its last write.

**First fix.** A read [owes nothing](late-report-runs-withdrawn-hook.md). A write owes [only the hook that was current when it ran](../../decisions/deploys/which-migration-is-owed.md#calls-that-went-without-a-hook). One from before the hook merges as it is. One from after the drop runs again under the current code, as it would have with no cut.

**What remained.** Deploys from before cluster version 7 have no date, so the write still owes their hooks. To owe none [missed good ones](site-write-owes-no-hook-before-finish.md).

**No fix for deploys that only the fourth release saw.** Take two runs in which a cut-off site takes the same write at the same time. In one, the hook comes and goes around that write, and in the other just after it. The site hears of neither, and that release stores no deploy's time, so the upgraded owner gets the same in both. The first must run the hook and the second must not. To refuse would stop the groups of any edge that is out.

Once some nodes run this release, they could each note when they heard of a deploy. That is not built. Such dates are late by a node's own outage, and differ between owners, so they could skip a good hook.

**Fix.** A site's write makes a group owe nothing. Migrations are [a list that only grows](../../decisions/deploys/migrations-as-a-list.md), and a step that is withdrawn runs with its new, empty body.

**Test.** The story "a bad step is emptied while a group's site is cut off".
