# A first call could read in one attempt and write in another

**Found by** a developer (a model), while designing [call-offs](../../decisions/clients/calling-off.md), and left open then. It was not shown on real processes.

**How it showed.** A client's first call of a method is hedged across a deploy that turns that from a write into a read. One attempt reads, so the client goes on. The other writes at a site with the old code, outside the client's order.

**Cause.** A client settles such a call only if it had sent it as a write.

**Fix.** The entry turns a read's answer into `out_of_turn` if the client was unsure, and some version has let it write with the method. Every client then sends the call again as a write, so shipped apps are mended too.
The earlier entry saw only ways that cost every first call. This one costs only methods that have changed.

**Test.** The story "a client's first call of a causal write arrives when that has become a read", and its strict twin.

**Cost.** Each client's first call of such a method takes two round trips, and waits for that client's earlier writes.
