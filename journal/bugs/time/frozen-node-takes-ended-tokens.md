# A node whose date was frozen too takes ended tokens as it wakes

**Found by** an independent tester (a model), by reading. The simulator shows the node's time; no real process was tried.

**How it shows.** A node misses some time on all its clocks. Until a peer answers one of its probes, it takes tokens that ended during the freeze. If it is cut off, that lasts until the cut ends or its own time reaches their ends.

**Cause.** The check of a token asks for no witness, and the caller's time is no evidence against the caller.

**Why it is open.** It would take a round trip before every player's call, and a cut-off site could then serve no player. No fix has been tried.

**Test.** `TestNoTokenOutlivesItsEndAtANodeWhoseDateWasFrozenToo` is expected to fail.
