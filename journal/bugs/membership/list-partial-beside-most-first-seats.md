# A list is partial while most of some first seats are out

**Found by** an independent tester (a model), working on backups. It has no fix, and is what remains of [two dead edges](../backups/backup-partial-with-two-edges-out.md).

**How it shows.** Names are minted for five nodes, and three of them stay silent for 40 s; or for three, in a metro with too few edges for five, and two of those do. Lists and backups of that function are partial, though no name was used.

**What is proved.** No rule gives both of these:

1. Most of a name's first seats serve its first call, though no other node hears them.
2. A list is whole while those seats are silent.

Take two runs in which those seats are cut off, and then die. In one they serve a first call in between, by 1. Every other node sees the same in both.
So a list that calls itself whole in the run with no call does so in the other too, and lacks an acknowledged write.

More seats don't escape that. A list that is whole beside any 2% of a city's edges needs every first call to be known beyond any 24 of them, which in practice means at a regional.

**So every fix refuses calls** in the very fault that the platform is built for: edges that are cut off, while their players still reach them. We keep 1. These are the ways to 2:

| way | price |
| --- | --- |
| A first call waits for the directory | A round trip between metros, which is what minted names are there to save |
| A first call waits for one regional among its seats | A round trip to it. The doubt stays if that one is out too |
| Regionals are most of the first seats | Built for small metros, and [undone](minted-group-stops-when-edges-are-cut-off.md): it refused calls that the second release serves |
| Seats bear unlisted groups only under a short lease | No help: they may bear one between their last renewal and their death |

The first three also refuse a first call while the edges are cut off from the regionals, which takes one fault. A partial backup takes that cut too, or two dead nodes, but it says so, and no player meets it.

**What holds.** The backup says that it is partial, and [a restore of it](../backups/partial-restore-empties-old-groups.md) empties nothing that it couldn't list. `remove --dead` ends the doubt for nodes that are gone. A function whose names are all chosen never has it.

**Tests.** `TestAListIsWholeBesideMostOfAnUnusedNamesSeatsThatAreOut` and `TestAListIsWholeBesideAMetrosOnlyTwoEdgesThatAreOut` are expected to fail.
`TestAMintedGroupIsServedWhileItsMetrosEdgesAreCutOff` holds 1, and the story "a list is made while all that hold a newborn group are out" is the run with the call.
