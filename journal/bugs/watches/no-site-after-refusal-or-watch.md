# A node that had only refused or watched kept no site

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** An edge had answered only refusals by the function, or held reads. Cut off, it answered 503.

**Cause.** A site was opened only after a plain call that succeeded.

**Fix.** Those answers open one too, and a held read keeps it.

**Test.** The simulator's story "nodes that have only refused or watched a causal group are cut off".

**Cost.** A site at each node where a causal group is watched.
