# After a flush, no site served a player at a cut-off edge

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A player and a neighbour made local writes at a cut-off edge. A flush saved the player's at the standby. From then on every entry refused its session.

**Cause.** The standby's token joined the session. That now named the neighbour's write, which only the edge had, and a committed state that the edge lacked.

**Fix.** The player is never shown a resend's answer, so all three clients set its token aside, and send it only to other entries. It joins the session once another entry answers a call, the site is back in touch, or the site has lost its disk.
The session that a program stores includes it.

A fix in the node was considered, which would have mended shipped apps: a token that demands either the old run or the new one. But the next resend needs that token to demand the new one, or it could pass its predecessor.

**Test.** The conformance story "a flush leaves a session that the cut-off site serves". The two after it passed before, and guard what the token is for.

**Cost.** A player who has flushed goes on writing locally at its edge, where it used to change to the standby.
