# Functions with large tables took an edge past its memory, unseen

**Found by** an independent tester (a model), who tried to break [the holding of modules in memory](../functions/changed-block-of-loaded-module.md). That change caused it.

**How it showed.** Six functions each built a table of 48 MiB. An edge of 256 MiB held 312, while its resident size said 124.

**Cause.** [Loads outran the room made for them](many-modules-pass-small-edges-memory.md). And a module's initial memory counted as resident only where calls had read it, so the collector took the rest to be free.

**Fix.** All of it but its blank parts is mapped as it is opened. The edge holds 140 MiB besides its code, and its resident size peaks at 192.

**Test.** `TestASnapshotCountsAsResidentThoughNoCallHasReadIt`.

**Cost.** A page that a call reads counts twice in the resident size. The 128 MiB edge of the other entry peaks at 121.
