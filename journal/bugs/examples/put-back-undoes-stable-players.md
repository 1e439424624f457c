# Undoing a staged release also undid the writes of players who never had it

**Found by** an independent tester (a model), working on deploys.

**How it showed.** Bad code went to a quarter of the players. After the rollback, `put-back.js` undid the saved spends of all 24 who had run only the stable code.

**Cause.** One version holds both codes, and the script picked changes by their version.

**Fix.** A change now says `staged` if its version's staged code ran. The node that serves the feed works that out from the group's name, so nothing is stored, and older changes get it too. `put-back.js` undoes what one code wrote, in all the versions of its release, and refuses while that code still runs.

**What failed.** The script first died on the share, 0.25, since the example read every number as a BigInt. That undid nothing, so it looked like a fix.

**Test.** "putting back a staged release spares the other players, and a migration that it happened to run", in `warehouse.test.ts`.

**Cost.** The warehouse has one more column. If it read a stage's changes without that, the script refuses until the feed has been read again.
