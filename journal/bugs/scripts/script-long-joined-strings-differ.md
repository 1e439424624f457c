# In a script, a long joined string differed from its equal

**Found by** an independent tester (a model), working on clients and functions.

**How it showed.** A function kept redeemed receipts in a `Set`, under names joined from a store and 600 characters. It redeemed 19 of 20 a second time. `==` was false for such a string too.

**Cause.** The engine keeps a long joined string as a rope of its parts, and some of its code doesn't take a rope for a string. We ran 2,859 operators and built-in calls on ropes and on equal flat strings. `==` and the comparison with a `bigint` differed, besides the hash of a key. `{..."ab"}` was empty, but for any string.

**Fix.** The runtime replaces those four functions, and flattens what an object converts to. Having no ropes would make a loop that appends copy its whole string each time, and run out of fuel.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, "a long joined string".

**Cost.** A rope that is used as a key is copied once. A script gets the fix at its next deploy.
