# An edge that had run through a power cut stopped the groups that it owned

**Found by** an independent tester (a model), who paused one edge while every other machine booted.

**How it showed.** After a power cut the cluster's time goes on from where it stood, so an edge that kept its own is ahead by the length of the cut. If that is under a minute, its time stands still until the cluster's has caught up. It refuses the calls that need the time meanwhile, as it should. But it kept its groups, so their calls got 503 at every entry: for 44 s after a cut of 45 s. Their other voters were sound, and a manual `move` worked.

**Cause.** A group is taken over only from an owner that is down, and this one answered every probe.

**Fix.** An owner whose time is disputed hands a group to another voter when it has to refuse a call for that, or to put off work that is due. A node that can't load a function already did the same. The call's next try finds the new owner. The group is pinned for a while, as after a `move`, or the planner would send it back to its callers. It stays a second with each owner, since all its voters may be in dispute.

Groups that don't need the time stay, and so do all in any other doubt: that ends in a moment, or is every node's.

**What failed.** At first such a node also refused to take a group. But then an operator's `move` to it failed for as long as the dispute lasted, and three stories that rely on such a move showed that.

**Considered.** The node could count as down, but it serves all other calls well. It could give up all its groups at once, but most are idle, and would have to come back. Its time could fall, but a node's time never does.

**Test.** The two stories "an owner's time stands still", with a call and with a timer.

**Cost.** None for a call that is served. A timer rings a few seconds late, since it is another voter's wake that reaches the owner.
