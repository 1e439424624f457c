# `put-back.js` couldn't mend a player named `..`

**Found by** an independent tester (a model), working on the examples and recipes.

**How it showed.** Every run said that this player needed another.

**Cause.** `fetch` resolves dots in a path, even escaped ones.

**Fix.** The warehouse sends its paths as they are, by `node:http`.

**Test.** The warehouse's test, with that name.

**Cost.** None.
