# With two edges out, a deploy that narrowed access exited 1

**Found by** a review (by a model) of [the fix that caused it](closed-method-stays-open-in-cut.md).

**How it showed.** The version was deployed, and the command failed. In a city it would have each time a method was closed or removed.

**Cause.** Two silent nodes could be a group's quorum, and we took that for a failure. But among 1,200 edges some always could.

**Fix.** The command names the nodes in a warning. It fails only if they are most of the edges. That is no ordinary outage, and their rules [don't lapse](../../decisions/deploys/leases-on-the-catalog.md).

**Test.** `TestADeployThatNarrowsAccessNamesTheNodesThatItMisses` and `…FailsIfItMissesMostEdges`, on real nodes.

**Cost.** A script that needs every node to have the rule must read `unaware` from `--json`.
