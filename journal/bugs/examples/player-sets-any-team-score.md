# Any player could set a team's score

**Found by** an independent tester (a model), working on the examples and recipes.

**How it showed.** A player added -3 to the other team, and then so much that its next point overflowed.

**Cause.** The game used the benchmarks' sample, which any player may add anything to. The backend's `add` took any member and amount as well.

**Fix.** The game has a score of its own, which only messages add to. The backend credits the caller, with 0 to 100 points. It still believes a player about those, as its boss does about a hit, and says so.

**Test.** `TestAPlayerMayOnlyReadAScore`. The story "a player's odd arguments harm nobody" of `TestAStudiosBackend`, in both languages.

**Cost.** One more function to deploy.
