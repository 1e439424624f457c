# One read that timed out stopped a player's local writes

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A phone's first call of a read timed out in a cut. Its portable writes then failed until the cut healed.

**Cause.** A method that has never answered may be a write, so the call kept its place as given up. Only an owner could settle that.

**Fix.** A given-up call can say that its ID was made for it, and that no attempt was sent as a known write. An entry settles it if the method is a read and has never been a write. No attempt can then write. Earlier code doesn't, and later code knows that the method was a read, and so refuses an unsure attempt.

**What lost.** To settle any given-up read is unsafe: the client may have sent it as a write, having heard from later code than the site has. To send every unknown method as a read is safe and simpler, but costs each client's first write of each method a round trip.

**Cost.** One more bit in an order, which older nodes ignore.

**Test.** The stories "a cut-off site settles a first call that is a read" and its opposite, and the conformance story "they go on behind a first read that had no answer".
