# A site that was cut off as it turned far took no local writes

**Found by** a developer (a model), looking for a `no_quorum` that had once lasted 20 s at a cut-off site. That run's record is gone, so we can't be sure that this was its cause.

**How it showed.** We played 1,500 random pasts in the simulator, with moves, cuts, restarts and deploys, and then cut a site off. In 11 it refused writes for the whole cut. Each time it had become far, and had just answered a blind write with no ID.

**Cause.** To get buddies, it ended its stream and asked for another. [Between two streams](cut-between-streams-stops-local-writes.md) a site can take no write.

**Fix.** The owner adds the buddies to the open stream, once. The site uses them when its copy shows that. None of 12,000 such pasts fails now.

**Test.** The story "a site is cut off just as it finds that it is far", with a mutant.

**Cost.** Cluster version 7.

**What is left.** [A change of buddies](cut-amid-new-buddies-stops-local-writes.md).
