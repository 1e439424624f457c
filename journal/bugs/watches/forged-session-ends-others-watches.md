# A forged session ended other players' watches

**Found by** an independent tester (a model), working on limits.

**How it showed.** A player claimed a state that its group had never had, in reads of 1 MB. Another player's watch of another group ended with `overloaded`.

**Cause.** Such calls wait at the owner. All waiting calls and all held reads shared one pool, with no share for a player or a group.

**Fix.** Held reads have a pool of their own, and each pool keeps its last half from a player that holds much, and its last quarter from such a group (`intake.Pool`). A group's share alone would let the forger shut out that group's other players.

**Test.** `TestAForgedSessionTakesOnlyItsPlayersShareOfTheOwner`.

**Cost.** One group's held reads may have three quarters of what they had. Four players could [still fill a pool](few-players-end-all-watches.md).
