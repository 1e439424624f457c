# A deleted group passed for one that is lost, and failed a drain

**Found by** an independent tester (a model), trying to break [the fix for lost groups](lost-group-blocks-status-wait-and-remove.md), which had caused it.

**How it showed.** An edge was off while its groups were deleted and their other voters removed. Once back, it kept those seats, and `drain` advised `remove --dead` for a sound node.

**Cause.** A deleted group's entry has no seats, and no seats make no quorum.

**Fix.** A deleted group is not a stranded one, so its seat is audited and dropped.

**Test.** `TestADeletedGroupIsNotTakenForALostOne`. Its first two forms passed without the fix: the scrub looks at 64 seats when a node starts, and peers that had missed the node told it to audit all.

**Cost.** None.
