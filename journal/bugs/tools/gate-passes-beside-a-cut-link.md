# `status --can-lose` passes beside a cut link, and hangs after a restart of all regionals

**Found by** a tester (a model), on a local cluster of three regionals and three edges.

**How it shows.** With the link between r2 and r3 cut, plain `status` named it, yet `--can-lose r1` passed. With r1 stopped, the root had no majority that could talk, so no group could be born.
And just after all regionals had restarted, `--can-lose r1 r2 r3` didn't return in two minutes.

**Cause.** The count went by nodes, and not by links. And it asked only the nodes that it relied on to vote. While all regionals were checking their replicas, that was nobody, and a wait for no answers never ended.
Had an edge been named, the root and the directory would have gone uncounted.

**Fix.** A group keeps a majority only if some voter reaches one, by the verdicts in `status`. A node counts its groups if it is in reach, whether or not it can vote.

**Tests.** The stories "an operator asks which nodes can be lost beside a link that is cut" and "groups are counted while no regional can be relied on".
