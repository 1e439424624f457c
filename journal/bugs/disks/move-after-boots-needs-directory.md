# A move just after two boots needed the directory

**Found by** an independent tester (a model), in the simulator. `TestRegionalsRestartWhileOthersAreGone` failed in 4 of 150 takes, as it did in the third release. Two had this cause, and a third seems to. The fourth had [another](stale-candidate-blocks-booted-voters.md).

**How it shows.** Two of three voters boot, the directory is stopped, and a move to five seats begins. The group stops with every voter up. Without the move, or with the directory, it goes on.

**Cause.** A booted seat is confirmed by the first update that it accepts. If that is the joint config, it must first survey the five. Those are still learners, and answer that they hold no seat. That is a gap, which only the directory can explain (`core/survey.go`, `core/vetting.go`).

In the third take the owner itself booted with the joint config, which no new seat had. The trace shows a gap in the other booted seat's survey, and every call going to the owner, which neither stood nor stood aside.
Its refusal named two destroyed nodes that the config doesn't have, which misled us: that message lists all whom the node awaits, for any group.

**What was tried.** Confirming the seat under the config that it holds, before it looks at the update, cures the story. It is probably unsafe: an old disk could confirm itself under a stale config of three, and skip the survey.

Letting a voter that the move leaves behind skip the survey cures the story too (`experiments/survey/left-behind.patch`), since its vote counts only among the three. But the voter is then stored as confirmed, for any later config.
Suppose that the move is called off, a second one keeps that voter among five, and its disk goes back to the first. It could confirm itself while idle, and vote among five with no survey. That is an argument, with no story yet, and we left the patch out.
It also doesn't help voters that stay. The patch has a story for those, with a boot amid the move.

**Fix.** Before a move to five, the owner has most old voters acknowledge an update under the old config, which confirms them. That costs two small messages, beside the learners' copies.

**Fix for boots amid the move.** A learner now answers a survey with the last config that it has held or was enlisted under. To any later config it is a voter that lags, and no gap. A voter that has left and is a learner again has a number as high as the config that it left, so it still is one. That takes a last field of cluster version 7.

**Tests.** `TestAMoveAfterTwoBootsNeedsNoDirectoryAtVersion6`, and the story "two voters boot amid a move to five, without the directory", with its mutant.
