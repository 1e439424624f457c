# With two bad disks of five, the root goes on under a config that it has left

**Found by** a reviewer (a model), by reading the root's survey, and then in the simulator. No release had it.

**How it shows.** Two of the root's five voters miss a write and a move. The owner's disk is then lost, and a follower's goes back. The third holder has deleted its replica.
The follower and the two that lag elect an owner under the old config, and the write is lost.

**Cause.** The survey sees the gap, and asks every regional which configs are over. Two things hid the answer.

- A regional that held a joint config said that none was. So a root that was amid its next move had forgotten the last.
- The follower asked the regionals in its own catalog, which had gone back with its disk. The root had moved to ones that joined later.

**Fix.** A joint config is written only once the one before has committed, so its holder answers as it did under that one.
Each answer also names the version of its catalog, and the follower takes none that is later than the one that it asked by. Catalogs spread with no quorum, so it can soon ask again.

**Tests.** The two stories that begin "the root moves", each with a mutant.
