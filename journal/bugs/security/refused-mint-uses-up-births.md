# Refused mints used up a player's new groups

**Found by** an independent tester (a model), working on access.

**How it showed.** A cut-off entry refused five mints of ten names. Afterwards the player could create no group.

**Cause.** The allowance was charged before the node had minted, and never given back.

**Fix.** A mint holds its count, as a call that may create a group does, and pays for the names that it got. The same review showed that any change of the players' settings gave every player a new allowance and share. Now only a change of the rates does.

**Test.** `TestARefusedMintCostsNoGroups`, `TestOtherSettingsLeaveAllowancesAsTheyAre`.

**Cost.** None.
