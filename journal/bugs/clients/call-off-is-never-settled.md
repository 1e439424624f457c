# A call-off was never settled from the other side of a cut

**Found by** an independent tester (a model), working on the clients, by reading.

**How it showed.** A phone that only wrote was stuck after its site had gone, though the cut had healed.

**Cause.** A call-off carries no session, so its answer from another entry counted as overtaken, and was dropped. The writes that would have renewed the session waited behind it.

**Fix.** Such an answer settles its call. Only its token is dropped.

**Cost.** None.

**Test.** The conformance story "a call-off is settled from the other side of a cut".
