# An edge of 128 MiB stayed over its budget under an ordinary load

**Found by** an independent tester (a model), whose check of the promises found `status` unhealthy.

**How it showed.** The edge had three Go modules open, and more groups than it could keep in memory. Its resident size stayed at 127 to 137 MiB, and peaked at 142.

**Cause.** Heap profiles showed no leak. The program took 45 MiB, the modules 33, and the heap the rest, none of whose parts had a tenth. Three modules stay open however small the node, but their share is 21 MiB. No other share allowed for that.

**Fix.** Below 160 MiB, the caches of groups and keys shrink: to half, at 128. In one run of that load, the edge then stayed at 115 to 121 MiB, and the highest of three such edges peaked at 126. That run shared its cores with more work, and made 200,000 calls where the first made 350,000. So the margin is small, and not proven under a flood.

Unmapping the program's unused pages was tried first. Its resident size was back at 45 MiB by the next sample, perhaps since the kernel maps the file in large folios.

**Test.** `TestTheSmallestNodesCachesMakeRoomForItsModules` checks only the shares. No test runs that load.

**Cost.** Such an edge keeps half as many groups in memory.
