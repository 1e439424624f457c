# A watch got no result while sessions were being added

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A client was handed sessions more often than once a round trip. Its causal watch gave nothing.

**Cause.** [Each addition began the watch again](watch-lacks-own-writes.md), and so cancelled the answer to the last. Calls that another entry answered did the same.

**Fix.** A watch that awaits its first result is left to get it, and begins again then. That result is dropped, since it may lack what was added. If the next is outrun too, it is given, and so on until one isn't. No answer can keep up with a session that grows faster than a round trip, and each shows all that the client had seen when it was asked for, as a read does.

**Test.** `TestAWatchIsAnsweredThoughSessionsAreAddedFasterThanThat`, and the same scene in TypeScript. There, the entry in "a causal watch is held to what the client has seen elsewhere" now answers the second subscription.

**Cost.** While the session grows that fast, results lag it by a round trip.
