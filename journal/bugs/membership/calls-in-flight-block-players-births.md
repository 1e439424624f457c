# Held reads used up a player's new groups

**Found by** an independent tester (a model), working on watches and limits.

**How it showed.** A player with as many long polls as it had births left got 429 for its first new group.

**Cause.** Each call sets a birth aside until it ends, and a held read lasts 10 s.

**Fix.** A held read sets none aside. If it finds its group absent, it asks for one and starts again.

**Test.** `TestHeldReadsTakeBirthsOnlyForAbsentGroups`.

**Cost.** One more lookup for a held read that creates its group. Other calls still set one aside while they last.
