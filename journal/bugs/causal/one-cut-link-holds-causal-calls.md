# One cut link held each causal call for 2 s

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Only the link between a site and the owner was cut. From then on, every call on a key that two players put took 2 s. That came with [the wait for a rival write](reader-goes-back-beside-a-retried-put.md). From about 14 s on, every other call to the group waited 2 s too, and was then forwarded. The second release did that as well.

**Cause.** Renewals and pushes get round a cut link, so the site took the owner to be in reach. But an owner feeds a copy only directly. Each call waited for a state that never came.

**Fix.** A copy is *unfed* once it has been behind a state that the owner has named for 2 s, without advancing. It then keeps no call for a rival. Once its proof has run out, it forwards calls at once.

**Test.** The simulator's two stories "players share a key at a site whose link to the owner…". Both fail without the fix, and the longer one fails without its second half.

**Cost.** Calls may still wait 2 s as the cut begins. An unfed site protects its readers from a rival no better than a cut-off one. Late in such a cut, each call takes a trip to the owner by way of another node.
