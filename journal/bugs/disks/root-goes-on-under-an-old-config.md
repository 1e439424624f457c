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
So a regional now keeps the number of the config that released its voter, in the root's tombstone, and answers with that. A good disk among the write's holders either has the write, or knows that the config is over.

**What we tried first.** The holder kept its voter until its catalog named the next ones. That took a config in memory, a retry each second and a question to the catalog, and an older release could overwrite that config.
An independent tester (a model) then lost the write again: the voter that was kept is found damaged and emptied, and so forgets both the write and the move. The number needs no voter, so all of that is deleted.

**What is left.** A holder that is emptied, or loses its disk, before it hears of the move knows nothing. Beside a lost owner and an old follower, that is three bad disks of five.

**Tests.** The stories that begin "the root moves" and "the root leaves", each with a mutant.
