# A restarted edge gave a new group a dead voter, and the group never answered

**Found by** a developer who was testing something else.

**How it showed.** An edge that held no replica restarted cleanly, while another had just stopped. A first call there got `no_quorum` for as long as the other stayed out.

**Cause.** A node takes every peer for up when it starts, so it placed the group on itself, the dead edge and a regional. To vote without the dead one's word it needed an attester, and only an earlier fellow voter can be one. A group that never had a quorum can't be moved.

**Fix.** A restarted node puts such a birth off until each first voter has vouched for it or has lately been heard. It probes the others, and chooses again.

**Test.** `TestAGroupIsBornAtARestartedEdgeBesideOneThatHasJustGoneOut` failed without the fix.

**Cost.** A first call that would use a node which its entry hasn't heard since its restart waits for that node's answer, or the verdict on it, and for one more look at the directory.

**What is left.** [A group that another node has placed so](restart-awaits-voter-never-heard.md).
