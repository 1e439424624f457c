# A second run's scan sought every retained value in its range

**Found by** an independent tester (a model), working on merges.

**How it showed.** A cut-off site made 300 writes that scanned a prefix, and had to run again. At the owner, 30,000 keys had come and gone under it. The merge took 30 s.

**Cause.** Each scan copied every retained value in its range, and sought it again, though all began after the write.

**Fix.** It passes over those in place.

**Test.** `TestASecondRunsScanSeeksNoValueFromItsFuture`.

**Cost.** None. A scan still reads each once.
