# Groups that had ended while their feed was full kept the cluster busy

**Found by** an independent tester (a model), working on feeds.

**How it showed.** 6,000 ended groups waited for a full feed. With no calls, the nodes exchanged 39,000 messages a second. Now they exchange 65.

**Cause.** All voters of a deleted group woke every 3 s until the directory knew of its end, and each wake sent the full shard a batch.

**Fix.** After six seconds such a group sleeps for five minutes, as a living one with a backlog does, and its voters audit it only then. Merely having them audit it once still took 1,600 messages a second, for most of a minute. Its owner tells the directory when the feed has taken its last change, and offers a full shard nothing out of turn. A group whose backlog is full can now end by its life span.

**Cost.** If the owner dies meanwhile, or thousands are freed at once, an end may take five minutes more to reach the directory.

**Test.** The story "a group is deleted while its feed is full, and sleeps until there is room", with two mutants.
