# `tagalong calls` kept an erased player's data with no end

**Found by** an independent tester (a model), who followed the recipe "Erase a player".

**How it showed.** After her erasure, `calls --player` gave her ID, her edge and a refusal that quoted her address. The recipe didn't list that place.

**Cause.** Only newer calls pushed one out, so a quiet node kept it until it restarted. So did a function's log.

**Fix.** A node shows neither once it is a day old, and the recipe says so. To drop them at a group's deletion would miss her calls to other groups. The recipe now also ends her ban, which had stayed in every backup.

**Cost.** A complaint that is over a day old can't be looked up. The bytes stay in the node's memory until they are replaced.

**Tests.** `TestAQuietNodeShowsNoCallForGood` and `TestAQuietNodeShowsNoLogLineForGood`.
