# A stopped restore's delete could pass the next restore's barrier

**Found by** a developer (a model), reading [the barrier](late-restore-batch-erases-writes.md). It was shown in the simulator only.

**How it showed.** A restore deletes the groups that its backup has as deleted. One such delete was held up inside its node until a second restore had brought the group back, and then deleted it for good.

**Cause.** Only the API checked that request's barrier. The delete went on under the node's newest version of the catalog, which the group's barrier let pass.

**Fix.** It carries its restore's barrier to the owner, as holds and imports do.

**Test.** The story "a restore's delete comes after the next restore".

**Cost.** None.
