# A node whose machine boots in a cut serves no player (open)

**Found by** a developer (a model), while fixing [the same after a restart](restarted-cut-off-site-lacks-login-keys.md).

**How it shows.** Until it hears the time from its peers, the node gives every player 503. Servers and the admin go on reading there.

**Cause.** Nothing says how long the machine was off. Its clock may have no battery, and then [an expired token would pass](../time/early-edges-lose-keys-after-power-cut.md).

**To try.** Let an operator vouch for a machine's clock, as `--trust-disk` does for its disk.

**Test.** The first half of `TestANodeWithNoTimeCountsFromItsLastRun` is expected to fail.
