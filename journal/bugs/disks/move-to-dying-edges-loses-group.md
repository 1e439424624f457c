# A group was lost with the two edges that it was moving to

**Found by** an independent tester (a model), working on the core and the disk.

**How it showed.** Two of a move's three next voters died just after its joint config was written. The group stopped, and after `remove --dead` it was lost, though all three old voters were whole: 8 of 8 groups.

**Cause.** A joint config was taken back only once it had committed, which needs most of the next voters.

**Fix.** The old voters [take it back alone](../../../docs/internals/protocol.md#taking-a-move-back), as soon as most of the next are out. One bit of the header says that no earlier ballot can have ended the move. No removal is needed, so a pause or a cut of those edges stops nothing either.

**Not chosen.** The tester's rule, that no survivor holds the final config. The two dead edges may have committed it, and writes, unseen by any survivor.

**Tests.** `TestNoCommittedWriteIsLostWhenMovesAreTakenBack` adds changes of voters to the protocol's model. In 10,000 seeds, 86,467 moves ended and candidates took 28,888 back, with no write lost. Without the owner's promise the model loses one. `moves_revoked_test.go` has the stories, and a mutant for each rule. The tests of a group that is lost amid a move run at cluster version 6, and [at 7](revocable-move-taken-for-lost.md).

The tester's script can't run to its end. It has first moved another group to those two edges, and `remove --dead` now refuses to give that up unasked. The story "most of a move's next voters are destroyed, and removed with no override" has its steps without that group, and also demands an answer before the removal.

**Cost.** A flag of cluster version 7. A false verdict on most of the next voters undoes a move.

**Limit.** Once a next voter has opened its ballot on most old voters, or if the owner is among the next and is lost too, the survivors can't tell that the move hasn't ended. The next voters are then the group's, and to lose most of them is to lose its majority.
