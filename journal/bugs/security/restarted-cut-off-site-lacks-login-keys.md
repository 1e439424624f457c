# A node that restarted without the login service served no player

**Found by** an independent tester (a model), working on access.

**How it showed.** An edge was cut off and restarted. It read a causal group for the admin, and gave 503 to a player whom it had just served.

**Cause.** Keys from `jwks_url` were kept only in memory. There they lasted for as long as fetches failed, withdrawn or not.

**Fix.** A node saves the last set, with its URL and date, in `login-keys.json`. It uses that only once a fetch has failed, so a key that was withdrawn while it was down doesn't work for a moment at each start. Keys that can't be fetched again end after a day, saved or not, and players then get 503.

That alone didn't do: by then a node with no time [took no player's token](../time/early-edges-lose-keys-after-power-cut.md). So a node also keeps when its machine booted, by the cluster's time. After a restart, a token must be good by that and the uptime, and by the node's date. [A boot](booted-cut-off-node-refuses-players.md) loses it.

**Tests.** `TestFetchedKeysLastForADayAcrossRestarts`, `TestANodeThatRestartsInACutTakesPlayersTokens`.

**Cost.** A synced write each hour. If the login service is silent, players wait 5 s after a start. A node that can't reach it for a day refuses tokens that last longer.
