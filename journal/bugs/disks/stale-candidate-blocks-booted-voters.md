# A dropped voter's campaigns stop a group whose new voters are all up

**Found by** an independent tester (a model), in one of 150 takes of `TestRegionalsRestartWhileOthersAreGone`. It has been seen only in the simulator.

**How it shows.** A move's final config reaches two of the three new voters. Both boot, and a voter that the move has dropped goes out. Calls time out, though the guarantees say that the group goes on once all its new voters are up.

**Cause.** Another dropped voter still holds the joint config, and stands. The third new voter promises. The two booted seats lack the absent node's word, and may vote warily only under a final config, so they don't answer at all (`onPrepare` in `core/election.go`). The candidate never learns that it is behind, and stands again and again.
A booted seat could win, with the promise of every voter. But it is refused for the higher ballot, takes that ballot's live node for the owner, and sends its calls there.

**A wrong guess.** I first thought that the boots and the outage were enough. In 32 runs of such stories the group always went on. In the one that I traced, a booted seat had stood first.

**Fix.** A voter that may not answer a candidate which is behind it stands itself, above that ballot, unless it knows of another owner. It needs every voter's promise, as any wary candidate does.

**Not chosen.** Telling the candidate that it is behind. An answer also lowers floors, which the word of a disk that may be old must not do.

**Test.** The story "a dropped voter stands, while the only voters that know of the move's end have booted", with its mutant.

**Cost.** At worst a needless election.
