# A player could mint a name that it couldn't call

**Found by** an independent tester (a model), working on access rules.

**How it showed.** The player `ann~` minted names with the prefix `ann`, and got 403 when it called them. It gained no access.

**Cause.** Access was checked against the prefix and a `~`, which stood for the whole name, and was that player's ID.

**Fix.** It is checked against the prefix up to its first slash. With none, only a function that is open to any player allows it.

**Test.** `TestAPlayerMintsOnlyNamesThatItCouldCall`.

**Cost.** None.
