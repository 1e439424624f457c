# A cut-off site's old writes landed on top of a restore

**Found by** a review (by a model) of what the docs admitted, and shown by an independent tester (a model).

**How it showed.** `restore --overwrite` exited 0, and after the heal the undone adds were back.

**Cause.** An import gave the sites 100 ms, and left their streams open.

**Fix.** An import's last part, like [a delete](../causal/deleted-causal-group-still-takes-writes.md), commits only on a state with no open stream. While a site is out it is refused with that site's name, and `restore` names the group.

**Test.** The simulator's story "a causal group is imported while a cut-off site holds a saved write".

**Cost.** A restore over a cluster in an outage is partial, and must be run again once the node is back or removed.
