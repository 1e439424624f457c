# With two bad disks of five, the root goes on under a config that it has left

**Found by** a reviewer (a model), by reading the root's survey, and then in the simulator. No release had it.

**How it shows.** Two of the root's five voters miss a write and a move. The owner's disk is then lost, and a follower's goes back. The third holder has deleted its replica.
The follower and the two that lag elect an owner under the old config, and the write is lost.

**Cause.** The survey sees the gap, and asks every regional which configs are over. Two things hid the answer.

- A regional that held a joint config said that none was. So a root that was amid its next move had forgotten the last.
- The follower asked the regionals in its own catalog, which had gone back with its disk. The root had moved to ones that joined later.

**Fix.** A joint config is written only once the one before has committed, so its holder answers as it did under that one.
Each answer also names the version of its catalog, and the follower takes none that is later than the one that it asked by. Catalogs spread with no quorum, so it can soon ask again.

**A third way,** found by a second reviewer. The holder deletes its replica while its own catalog is still old. All five old regionals then answer with that catalog, and nobody asks the new ones.
So a voter of the root now stays until its node's catalog names the voters that follow it. Either it holds the write, or its catalog leads to a disk that holds the later config.

Our first try only declined to delete. An old disk that heard of the move before it had the catalog then never heard again, and drew the root's calls to itself for good. It now keeps that config, and deletes the voter once the catalog has come.

**Tests.** The stories that begin "the root moves" and "the root leaves", each with a mutant.
