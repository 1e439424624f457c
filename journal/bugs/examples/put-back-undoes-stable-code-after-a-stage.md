# After a stage, the recipe for a bad deploy undid every player's writes

**Found by** an independent tester (a model), working on connectors.

**How it showed.** With a share of 10%, `put-back.js` undid the spends of the 37 players of 40 who had run the stable code.

**Cause.** That of [a find by another tester](put-back-undoes-stable-players.md), which has the fix and the test.
