# A dead edge made a later clean restart stop the root

**Found by** an independent tester (a model), working on disks and restarts.

**How it showed.** An edge died and wasn't removed, a regional restarted, and a second got a new disk. When the third was out and the first restarted cleanly, births stopped.

**Cause.** An excuse may be passed on only with the disks that were present when it was made. One flag stood for all excuses, so the dead edge's kept every newer disk from attesting to any.

**Fix.** The farewell counts, for each peer, how often its excuse has been passed on and how long it has been present. An attester must be as old as the excuses of its own group.

**Test.** The story "a former voter is long dead, another has a new disk, and a third restarts beside an outage".

**Cost.** The farewell has two more numbers for each peer. An earlier one reads as zeros.
