# An edge of 128 MiB stayed over its budget under an ordinary load

**Found by** an independent tester (a model), whose check of the promises found `status` unhealthy.

**How it showed.** The edge had three Go modules open, and more groups than it could keep in memory. Its resident size stayed at 127 to 137 MiB, and peaked at 142.

**Cause.** Nothing leaked. Two parts that the collector can't shrink were larger than the budget's shares assume:

| part | assumed, MiB | seen | why |
| --- | --- | --- | --- |
| the program | 24 | 46 | Linux cached the file in large folios, and mapped all of one at its first touch. So every page was resident, used or not |
| the modules | 21 | 34 | Three stay open however small the node |

That left under 50 MiB for the heap, the store's cache and the guests, which took 37 to 40 in a calm run.

**Fix.** Below 160 MiB, the caches of groups and keys shrink: to half, at 128. That alone was not enough, and a later check failed again.

A node of up to 256 MiB now also splits the program's mappings into stripes of 64 KiB, since a fault maps nothing past its own mapping, and unmaps what its start has touched. Unmapping alone was tried first, and all was back by the next sample. The program now settles at 35 MiB. The rest stays in the page cache for as long as the system has room for it.

Under one load with faults the edge peaked at 124 MiB before the stripes, and 112 after. Under the load that first showed the bug, the highest of three edges peaked at 110. Those are single runs of about 200,000 calls, sampled every 4 s.

**Test.** `TestOnlyThePartsOfAProgramThatAreInUseStayResident` and `TestTheSmallestNodesCachesMakeRoomForItsModules`. No test runs that load.

**Cost.** Such an edge keeps half as many groups in memory. A small node has about 700 more mappings, and no huge pages for its code. That was not timed.
