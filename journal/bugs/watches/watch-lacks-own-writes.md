# A causal watch went on giving results without its client's own write

**Found by** an independent tester (a model), working on the clients.

**How it showed.** With the edges cut off from the regionals, a Go client's watch was at one entry and its calls at another. It put "new" and read it back, and for 10 s the watch gave new results with "old".

**Cause.** An entry holds a watch to the session that it began with. Nothing told it what the client had seen elsewhere.

**Fix.** When a call at another entry adds to a causal session, or the program adds one, the group's watches subscribe again. That also brings them to where the calls go.

**Test.** `TestACausalWatchIsHeldToWhatItsClientHasSeenElsewhere`, and the same scene in TypeScript.

**Cost.** One more read for each such change. A result that was on its way when a write was answered may still lack it, as a read that overlaps the write may.
