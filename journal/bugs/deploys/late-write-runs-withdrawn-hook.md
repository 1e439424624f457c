# A site's late write, or its read, ran a hook under which nobody had called

**Found by** a developer (a model) for the write, and by an independent tester (a model), working on the operator's tools, for the read. No release had it.

**How it showed.** A site took a write in a cut. A bad hook came and went, with no call. When the site was back, the hook ran. So it did if the site was read under a later, good hook.

**Cause.** Any write of earlier code counted as a call under every hook since, whenever it had run. A read was judged by its time, but then made the group owe every hook since its last write.

**Fix.** Both go by [one rule](../../decisions/deploys/which-migration-is-owed.md#calls-that-went-without-a-hook), which names the hook. A write from before the hook merges as it is. One from after the drop runs again under the current code, as it would have with no cut.

**Test.** The stories "a cut-off site is written before a bad hook comes and goes, or after", "a cut-off site is written by the old code, after a hook that its group skips" and "a cut-off site is read under one hook, and not under a bad one before it". Each failed without the fix.

**Cost.** A write from after the drop waits until its node has reported its other calls, and up to a second for other sites.
