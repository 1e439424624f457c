# A learner's stamp became a floor that no voter could reach

**Found by** a maintainer, in the simulator: seed 4311007254 at 6cf3908, in which two of five disks go bad.

**How it showed.** A move was cut short by a power cut, and two of the five voters' disks were then lost. The three that were left bid against each other without pause, and the group never had an owner again.

**Cause.** There were two.

- A candidate's joint config had shown the three a new seat, which they surveyed. That was still a learner, and held a write that had never committed. Its stamp became their floor. Once the owner's disk was gone, only the learner held it, and a learner can't win.
- A candidate gave up at the first answers from voters with floors, and stood again at once under the same ballot. Each answer still on its way then ended another campaign, so the messages multiplied.

**Fix.** A seat that a published config of its own leaves out answers a survey with its promise, but no stamp. The surveyor takes that like a seat that has been given up, and asks the directory. So nothing is lost if the learner had once been a voter.
A candidate that meets floors waits for the other voters in reach, until one is ahead.

**Wrong guesses.** That the new seat held the joint config, and need only be asked to stand: it gets that only after most old voters have. And a pause after each lost campaign, which dropped the one late answer that mattered.

**Test.** The story "two of five disks are lost in a move, and only its learner has their last write", with the mutant "learner's stamp is a floor". `TestACandidateThatMeetsFloorsAwaitsTheVoterThatIsAhead`.

**Cost.** A question to the directory, for a survey that meets a learner.

**The first fix had a gap,** which a story then showed: a learner that was fed before the move before had been published still gave its stamp, and the group stopped in the same way.
A header lists each dropped voter until a config without it is published. So a seat that its config leaves out now gives a stamp only if its node is on that list, since only then may the directory not know.
The stories are "only a learner has the last write, and the move before is yet to be published", and "two volumes go back to before a move that isn't published…" with the mutant "dropped voter passes for a learner".
A voter that is dropped, and enlisted again before that is published, must still give its stamp: the second story forks the group otherwise.
