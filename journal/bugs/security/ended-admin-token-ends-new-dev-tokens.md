# A mint under an ended admin token ended the new one's development tokens

**Found by** an independent tester (a model), working on tokens and the operator's commands.

**How it showed.** A cut-off edge took a request for a player's token under the ended admin token. Its write committed as the cut healed, and every valid development token got 401.

**Cause.** The edge stored its old key blindly.

**Fix.** [The gate that reads the root](ended-admin-token-takes-cluster-back.md). The key is swapped against the stored one, and the root is read between looking at that and swapping, so a later token's key is never replaced.

**Test.** `TestAnEndedAdminTokenChangesNothingThroughANodeThatIsBehind`.

**Cost.** A second read of the root for the first mint under each admin token.
