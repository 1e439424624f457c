# Held reads kept no causal site

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** A client followed a group by held reads for over two minutes. The edge was cut off, and refused the group.

**Cause.** A held read neither opened a site nor counted as its use.

**Fix.** [It does both](../watches/no-site-after-refusal-or-watch.md).

**Test.** The simulator's story "nodes that have only refused or watched a causal group are cut off".

**Cost.** See that entry.
