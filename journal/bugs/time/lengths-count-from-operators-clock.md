# A ban's length counted from the operator's clock

**Found by** a reviewer (a model), reading the code for dates of two scales.

**How it showed.** By reading: while the cluster's time was ahead of that clock, `players ban --for` and `config set --until +90m` ended early, or at once.

**Cause.** The command added the length to its own clock, and the nodes compare the end with the cluster's time.

**Fix.** It asks a node for the time.

**Cost.** One request more.

**Test.** `TestALengthCountsFromTheClustersTime`.
