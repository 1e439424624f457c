# Added sessions piled up until the TypeScript client could not call the group

**Found by** an independent tester (a model), working on the clients.

**How it showed.** After 1,000 sessions of another client, or ten swaps between two, every call failed with `too_large` for good.

**Cause.** A joined session was added as one token, so repeats multiplied. And only an answer shortens the list, while the entry refused any list over 32 KiB.

**Fix.** Added sessions are split, and each token is held once. An entry folds the earlier tokens of a long list into one, outside the node's turns. `addSession` throws before the list would pass 512 KiB, and the client stays usable.

**Test.** `TestALongListOfTokensIsMergedAndNotRefused`, `TestAFoldedListStandsForAllItsTokens`, `FuzzFold`, and "added sessions are held once each" in TypeScript.

Merging in TypeScript would have put the token's format into a second language.

**Cost.** A player pays one call of its rate for each 32 KiB. A restore that lies between two folded tokens goes unnoticed; the latest 64 stay apart.
