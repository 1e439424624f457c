# A banned player could still draw groups and open sites

**Found by** an independent tester (a model), reading the code for access.

**How it showed.** After a ban, or with the game closed, a player's socket still passed `approach` and `summon` to the node.

**Cause.** Hints don't pass `admit`, which is where a call meets the bans.

**Fix.** A hint is checked as it is charged, and dropped.

**Test.** `TestABannedPlayerDrawsNoGroup`, which failed without the fix.
