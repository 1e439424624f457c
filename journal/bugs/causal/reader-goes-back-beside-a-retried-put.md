# A reader went back to a value that it had seen replaced

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Ann's put ran at one site, and its answer was lost. At a second, Bob put the same key and Ann repeated hers. A reader there saw `bob`, `ann`, `bob`.

**Cause.** The second site showed its pending writes in its own order. But Ann's first run committed first, so her repeat was skipped, and Bob's put ended on top.

The same happens at the first site, if Ann's first attempt overwrites Bob's pending put there, and her repeat commits before either.

**Fix.** A causal write now [runs at the owner](../../decisions/bounded-and-causal/causal-writes-at-the-owner.md), and a site shows no pending write while that is in reach. Without local writes, a cut-off site stops before its first overwrite. `TestByDefaultNoReaderGoesBack…` holds that.

**The first fix,** which that has replaced. Both parts held while the owner is in reach, and [feeds the copy](one-cut-link-holds-causal-calls.md).

1. A write whose ID may have been used doesn't overwrite a key that its site has a pending write of. It waits, once, until the copy shows those.
2. Any other write that does overwrite one, which its session and its order don't name, runs at once, and the site notes that write as its *rival*. The next call of a session that names the rival, and not the overwrite, waits until the copy shows all that it has seen. By then the copy has the other run's record if that came earlier, and otherwise the order that the site shows is the real one.

The wait is for a position that the session already names, so a key in demand can't prolong it, and no call is forwarded.

That missed [three cases with no fault](reader-goes-back-with-owner-in-reach.md), until then: a pipelined write, a short timeout, and the overwrite's own client.

**With local writes in a cut it has no fix if two puts both run on both sides.** Let Ann's and Bob's puts both run at a cut-off site, where a reader sees one and then the other. Both answers are lost, and both repeat outside, where a reader sees the same. Neither side can learn the other's order, and each must take the puts, so the orders may differ. Either final value then sends one reader back. Applying a put again only changes the victim, and applies it twice.

That assumes that both sides take and show the puts. If the owner held repeats while a site is out, it would stop every client that has retried after an edge's failure. If the site hid overwrites, presence there would freeze at a player's second update. A function that prefers that declares no local writes.

So any fix of that case refuses one of two ordinary calls: at the site, a first attempt that overwrites a pending put, or its reader; or outside, a retry whose first answer was lost. The owner can't tell that retry from one whose first attempt never arrived. We [tried the second on a cluster](../../decisions/bounded-and-causal/refusing-for-order.md).

**One put on both sides is enough.** Ann's commits as the cut begins, and its answer is lost. Bob puts at the site. His put reaches the owner, though nothing comes back, so a reader outside sees `ann`, `bob`. Ann repeats at the site, whose reader sees `bob`, `ann`. Either final value sends one back.
The site can't tell her repeat from one whose first attempt never arrived. The owner can't know that a repeat will come, and the promise is that the put which commits last wins. `TestNoReaderGoesBackWhenAPutLeavesACutOffSiteAheadOfARepeat` plays that.

It could be made rarer: if both of the site's puts arrive in one commit, the merge could drop Bob's. We didn't build that. It tears his write, and any boundary between commits defeats it.

**Test.** The simulator's stories "a put is repeated at a site that has another pending", "a repeat overtakes…" and "a client overwrites its own pending puts…". The three `TestNoReaderGoesBack…` tests, with local writes and either site cut off, were expected to fail.

**What we got wrong.** Sending repeats to the owner isn't enough: the owner's run may commit before the first site's earlier writes, and send that site's readers back. And we long looked for a rule that makes one of the two attempts pay, where it is the reader who must.

| tried | against it |
| --- | --- |
| A first attempt waits for others' pending writes of its key, and then goes to the owner | Built and undone: it [stalled and locked out players who share a key](../security/shared-key-locks-players-out-of-cut-off-site.md) |
| It runs at once, and its answer waits | Each put of a shared key takes a trip to the owner, and later writes see it meanwhile |
| The repeat gathers every site's writes | It fails while the first attempt is still on its way to one |
| The merge drops Bob's put of that key | It tears a write of several keys, and comes too late if Bob's put travels alone |

**What the first fix cost.** A round trip or two to the owner, in two cases: for a put or delete with an ID that isn't marked fresh, if its site wrote that key in the last half second or so; and for a client's call within that time of its last, if another client has overwritten a pending write in between. As a cut begins such a call may wait for up to 2 s. Clients that keep to their own keys and mark their IDs fresh never wait.

A tester measured it with no fault, on one key that four writers share at 30 Hz. With the owner 60 ms away, the median read went from 1 to 52 ms, and the median write from 9 to 35 ms. At 200 ms, the median write went from 12 to 105 ms.

**Ended.** The writes at a cut-off site that this needs were [removed](../../decisions/bounded-and-causal/leftover-writes.md). `TestACutOffSiteTakesNoWriteThatCouldGoWrong` demands their refusal.
