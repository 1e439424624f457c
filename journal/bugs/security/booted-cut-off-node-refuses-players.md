# A node whose machine boots in a cut serves no player (no fix)

**Found by** a developer (a model), while fixing [the same after a restart](restarted-cut-off-site-lacks-login-keys.md).

**How it shows.** Until it hears the time from its peers, the node gives every player 503. Servers and the admin go on reading there.

**What was mended.** It did so too if it had only lost `/dev/shm`, as a container does at each restart. The time of the boot is now kept in the node's folder, with a hash of it and the kernel's ID of that boot (`TestTheUptimeCarriesTheTimeOnlyWithinABoot`). That costs a small write after a boot, and whenever the time has moved by half a second against the uptime.

**Why a boot has no fix.** Take two runs. In one the machine is off for a minute, and its clock is right. In the other it is off for a day, and its clock has lost all but a minute of that, as one with a flat battery may. Its disk, its date and its uptime are the same in both, and no peer answers.
A token that had an hour to go is good in the first, and ended in the second. The node answers both alike, so to serve it is to [take expired tokens](../time/early-edges-lose-keys-after-power-cut.md), for as long as the cut lasts. The player's own time is no evidence.

Little is given up. Such a node takes no writes, and confirms no strict or bounded read, in any case. Its 503 tells a client that the token may be good elsewhere.

**Test.** The first half of `TestANodeWithNoTimeCountsFromItsLastRun` is expected to fail.
