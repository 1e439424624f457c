# A revoked edge stayed a target for Prometheus

**Found by** an independent tester (a model), working on access.

**How it showed.** Two edges that shared a group were revoked. The second stayed a member, since the group would have been lost, and Prometheus went on taking the new metrics token to it. Its `revoke` named no token to rotate, and `status` advised to bring it back.

**Cause.** The list of targets and `status` went by a node's standing alone. The command ended at the refusal of its second step.

**Fix.** A revoked name is no target, and `status` says "revoked". `revoke` names the tokens unless it knows that nothing was changed.

**Test.** `TestARevokedEdgeThatStaysAMemberIsNotScraped`.
