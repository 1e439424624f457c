# A backup beside many lost groups saved nothing

**Found by** an independent tester (a model), working on backups.

**How it showed.** Two dead edges held the majority of one function's 300 groups, and 3,000 others were sound. After five minutes `backup` gave up, and left no `FILE.partial`.

**Cause.** 256 faults in a row were taken for an outage of the cluster. But groups are listed by function, so those of one outage come together. `restore` had the same rule.

**Fix.** After each 256 faults in a row the tool asks the cluster, by a read of the root, and stops only if that fails too. Without the root a backup could not end in any case.
A lost group takes over a minute to fail, so after 64 faults in a row a backup gives each group 5 s, until one is read.

**Test.** `TestOnlyAnOutageOfTheClusterEndsWorkOnItsGroups`.

**Cost.** A sound group that takes over 5 s to read, amid many lost ones, is named as failed. A restore beside many lost groups now takes as long as it takes to try them all.
