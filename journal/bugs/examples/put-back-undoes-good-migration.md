# Undoing a bad deploy also undid an earlier, sound migration

**Found by** an independent tester (a model), working on deploys.

**How it showed.** Bob was away when a step turned gold into gems, and next looked at his satchel under a bad version. `put-back.js` gave him his gold back, and the step never ran again.

**Cause.** A step runs at a group's next call, and is reported under the version of that moment. The script took it for that version's own write.

**Fix.** It undoes no migration. It leaves a player alone, and names her, if one has followed her bad write.

**Test.** "putting back a staged release spares the other players, and a migration that it happened to run", in `warehouse.test.ts`.

**Cost.** None.
