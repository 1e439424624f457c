# Edges that were given up went on serving a recovered group

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A group's two edges were cut off together, given up, and the group was recovered. Both sides then answered "saved", and one coin was spent on each.

**Cause.** An owner needed only its quorum, and read the root again only after a pause or isolation. Two edges that hear each other have neither.

**Fix.** An edge owns groups only within five minutes of a regional's word, and `recover` waits that out. [The decision](../../decisions/old-disks/a-lease-for-recoveries.md) has the rules and the costs. Members gain `given_up_at` at version 9.

**What is left.** `--force` is the operator's word that a silent or given-up regional is off. Edges of the sixth release keep no lease. A group that [has moved behind the cut](moved-group-outlives-its-recovery.md) needed a fix of its own.

**Tests.** The stories of `sim/disks/tenure.go`, with four mutants. The seeds of recoveries now also cut the doomed edges off together, and demand that none serves a recovered group. The story "the regionals and an edge are out for two days" now reads a causal group, since a strict one must be refused.
