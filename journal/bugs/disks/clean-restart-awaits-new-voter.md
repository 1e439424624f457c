# A clean restart stopped a group that had got a new voter meanwhile

**Found by** an independent tester (a model), working on the core and the disk.

**How it showed.** An edge was stopped cleanly. A drain gave its group another regional, which went out before the edge was back. With two sound voters of three up, the group gave no answer in 45 s.

**Cause.** A shutdown record named only fellow voters, so the newcomer had no excuse.

**Fix.** The record also names every other peer that has vouched for the run. A disk that has never had an unclean start excuses any stranger too, since it has forgotten nobody. Both need a whole watermark, the attesters and the hearing.

**Not chosen.** Excusing strangers at every whole start. An old copy is whole at its second start, and would excuse the owner that it has forgotten. [That case](restart-awaits-voter-never-heard.md) is left.

**Wrong guess.** The first fix passed its stories and failed on real processes. A disk's first run needs no vouching, and it had stored the regional's count without sharing a group, so that was neither a stranger nor in the record.

**Tests.** Two stories in `outages_beside_test.go`, and `TestOnlyADiskThatHasNeverGoneBackExcusesStrangers`.

**Cost.** About 16 bytes in the record for each such peer.
