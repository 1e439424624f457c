# After a power cut, a client couldn't write its player's local key

**Found by** an independent tester (a model), working on cut-off sites and the time.

**How it showed.** Each write of the Go client got `stale_id`, for about as long as the cut had lasted.

**Cause.** An ID by the true time had stamped her key. The client then took the cluster's time, which lagged, and all three clients dropped any stamp over 11 s ahead of theirs.

**Fix.** They keep a stamp that a node has named, until an ID above it gets `bad_request`. [Lifetimes](../time/lag-stretches-local-lifetimes.md) no longer stretch with such an ID. Nodes also take right IDs while the regionals' clocks are unset.

**Cost.** A stamp that no ID can pass costs two attempts in each 100 ms, and not one.

**Test.** The conformance story "a player gets past a stamp that is as far ahead as the time lags". The entry in "a player pauses at a stamp that no ID can pass" now refuses an ID that is far ahead, as a node does.
