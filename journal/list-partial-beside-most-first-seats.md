# A list is partial while most of some first seats are out (no fix)

**Found by** an independent tester (a model), working on backups. It is what remains of [two dead edges](backup-partial-with-two-edges-out.md).

**How it shows.** Names are minted for five nodes, and three of them stay silent for 40 s; or for three, in a metro with too few edges for five, and two of those do. Lists and backups of that function are partial, though no name was used.

**Why no fix exists.** Most of the first seats may bear a group, and acknowledge its writes, before any other node hears of it. If they then fall silent, the others hold exactly what they would if the names were unused.
So a backup that called itself whole would sometimes lack an acknowledged write. No rule on the seats that answer can tell the two apart.

**What was considered.** A lease on bearing unlisted groups, with a report at each renewal, leaves the same doubt for nodes that die within a lease. Having each first call wait for the directory would end the doubt, and minted names with it.

**What holds.** The backup says that it is partial, and [a restore of it](partial-restore-empties-old-groups.md) empties nothing that it couldn't list. `remove --dead` ends the doubt for nodes that are gone.

**Test.** `TestAListIsWholeBesideMostOfAnUnusedNamesSeatsThatAreOut` and `TestAListIsWholeBesideAMetrosOnlyTwoEdgesThatAreOut` are expected to fail.
