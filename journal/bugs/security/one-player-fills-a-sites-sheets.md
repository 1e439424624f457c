# One player took all of a cut-off edge's room for local writes

**Found by** an independent tester (a model), working on access.

**How it showed.** Within her rate, one player put 1.7 KB in her own key of each of 1,100 tiles. From then on every other player's local write got 503.

**Cause.** Her limit was for each group, and the node's room went to whoever came first.

**Fix.** A node counts each caller's bytes on its sheets. One who holds over 32 KiB may fill only half of the room, or three quarters if it is a server, as in the node's other budgets.

**Test.** The story "a player writes to hundreds of groups at a cut-off site".
