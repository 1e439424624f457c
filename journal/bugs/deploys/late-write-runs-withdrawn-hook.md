# A site's late write, or its read, ran a hook under which nobody had called

**Fixed in part. Found by** a developer (a model) for the write, and by an independent tester (a model), working on the operator's tools, for the read. No release had it.

**How it showed.** A site took a write in a cut. A bad hook came and went, with no call. When the site was back, the hook ran. So it did if the site was read under a later, good hook.

**Cause.** Any write of earlier code counted as a call under every hook since, whenever it had run. A read was judged by its time, but then made the group owe every hook since its last write.

**Fix.** A read [owes nothing](late-report-runs-withdrawn-hook.md). A write owes [only the hook that was current when it ran](../../decisions/deploys/which-migration-is-owed.md#calls-that-went-without-a-hook). One from before the hook merges as it is. One from after the drop runs again under the current code, as it would have with no cut.

**What remains.** Deploys from before cluster version 7 have no date, so the write still owes their hooks. To owe none [missed good ones](site-write-owes-no-hook-before-finish.md).

**Test.** The stories "a cut-off site is written before a bad hook comes and goes, or after", "a cut-off site is written by the old code, after a hook that its group skips" and "a cut-off site is written under two hooks, and not under a bad one between them". Each failed without the fix. `TestALateWriteRunsNoWithdrawnHookBeforeTheUpgradeIsFinished` is expected to fail.

**Cost.** A write from after the drop waits up to a second for other sites.
