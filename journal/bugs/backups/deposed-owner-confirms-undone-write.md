# A deposed owner confirmed a write that a restore had undone

**Found by** an independent tester (a model).

**How it showed.** An edge was out during a restore. Afterwards an undone order was sent again to that edge, which answered `Saved: yes` from its old record. The order never ran.

**Cause.** A repeat was answered with no quorum, since a committed record was thought never to change. A restore takes it back.

**Fix.** Every answer from a group's records waits for a quorum's word: repeats, fences, messages' outcomes, and a sender's leave to forget them.

**Test.** The story "a write that a restore has undone is sent again to an owner that missed the restore".

**Cost.** A round among the voters for each repeat. An owner without a quorum answers none.

**What we got wrong.** Our first [review of the answers without a quorum](../../decisions/bounded-and-causal/answers-without-a-quorum.md) listed these as safe.
