# What a causal group still can't do

A review (by a model) of what the docs admitted listed these as broken promises. We looked for a fix to each, and each has a test in the simulator that was expected to fail.

## A session that saw a cut-off site's writes is refused elsewhere

No fix exists. The write is only on disks that the other site can't reach. That site may refuse, or answer without the write, which is a wrong answer. A client could carry other players' writes along, but it can't run them as those players.

Since a write [runs at the owner](../../decisions/bounded-and-causal/causal-writes-at-the-owner.md), this takes local writes, or a far site that is cut off with its buddies while an early write is on its way (`TestByDefaultASessionLeavesANearSiteThatIsCutOff`).

Test: `TestASessionThatSawACutOffSitesWriteIsServedElsewhere`.

## One ID sent by several clients may come before what one of them had seen

Without local writes, one attempt runs, at the owner and after its own causes, and the others are answered as its repeats, as in a strict group (`TestByDefaultASharedID…`).

With local writes in a cut, no fix exists while both sides take the write. The site must run its client's attempt after that client's `local` writes. The other side may commit the second client's attempt, and show it, without having heard of those. The first may then neither run again nor undo it.

That assumes that the owner runs an ID which isn't marked fresh while a site is out. It could hold those instead. But every retry after an edge's failure has such an ID, and so has every plain HTTP write, so each outage of a site would stop those clients until it ended.
Or the site could refuse every such ID that follows an unsaved write, since it can't tell a shared one from any other. Plain HTTP clients would then get one local write in a cut. Any fix refuses one of those two.

[We tried a wider rule](../../decisions/bounded-and-causal/refusing-for-order.md), on both sides at once. We then tried the site's refusal alone, in the simulator: with a write pending, it ran no ID that may have been used.
That prevented the tested case. It also gave `no_quorum` to a player who had moved to the site and retried a put there, and to those of the story "players who don't mark their IDs fresh share a key at a site that is cut off". One edge was out. We didn't keep it.

No narrower rule exists. The site gets the same bytes whether or not another client sends that ID beyond the cut. So it must refuse a lone client's retry, or its plain HTTP write, whenever that follows a `local` one.

Test: `TestAWriteThatSeveralClientsSendFollowsAllThatEachHasSeen`.

## A write that is sent again after `session_lost` comes without its lost causes

No fix exists while a cut-off site takes `local` writes and answers in a bounded size. Alice writes C at such a site, and leaves for good. Bob's session takes it in, and he writes E. The disk is lost.
C can be a megabyte that doesn't compress, and Bob has only his results and a token, so nothing that is left can bring C back. From then on, Bob's reads have three possible answers:

| answer | breaks |
| --- | --- |
| E without C | causal order |
| no E | a client's own writes, and the promise to keep a `local` write and send it again. It also destroys the last copy of an acknowledged write |
| a refusal, for ever | the same, and the service |

Waiting for Alice to send C again is the third answer, since nobody can tell whether she will. To prevent the case, the site would have to refuse E, and so most writes to a shared group while it is cut off.
On a cluster, [that refused 17 of two players' 20 puts](../../decisions/bounded-and-causal/refusing-for-order.md). Or it would have to hand each writer all the others' unsaved writes, sealed, which no token holds.

Keeping E for an operator is the second answer until it is retried, and the first after that. So this assumes only that an acknowledged write which its client still holds must take effect.

We tried the second answer in the Go client: a kept write that gets `session_lost` is dropped, and `Flush` names it. Two clients took turns to add to a counter at a cut-off site, ten times in all, and its disk was wiped.
Seven of the ten acknowledged adds were lost, though both clients still held all theirs. A writer counts as having seen all earlier writes at its site, so most writes have another's as a cause.
With the first answer all ten count, and we kept it. The write runs afresh, so only its argument can rest on what is lost.

Test: `TestAWriteThatIsSentAgainAfterALossComesWithItsCauses`.

## A node that is full of copies refuses other groups when it is cut off

No fix exists within a memory budget: a node can be called for more groups than it can hold. To refuse those calls in the first place would be worse.

Test: `TestANodeFullOfCopiesServesAGroupThatItHasAnsweredWhenCutOff`.

## A site that is out keeps its groups from forgetting requests

The site may hold an acknowledged run of any request that it hadn't seen. Without that request's record, the owner could only apply it, perhaps twice, or drop it, perhaps unapplied. So records piled up, and at 8 million the group refused writes.
We called that unfixable, but there is a third choice: a site now pins 200,000 records, and writes that fall behind the horizon are [kept](../../decisions/bounded-and-causal/kept-writes.md) for an operator.

Test: the story "a site stays out until its group has forgotten a request that it ran too".

## A site that restarts while cut off takes no writes

No fix exists for a node that can't prove its disk to be the latest. It [reads again](restarted-cut-off-site-refuses-reads.md), and [refuses writes promptly](restarted-site-in-cut-off-domain-hangs-calls.md). Two ways to let it write were thought through, and neither is safe as it stands:

| way | against it |
| --- | --- |
| go on with the old stream | A write leaves for its buddy before it is synced, and the disk may be an old copy. So one position could be given to two writes |
| begin a stream that the owner hasn't opened | A migration, a delete or an import [commits when it sees no open stream](../deploys/deploy-loses-causal-adds.md), and a session token needs the stream's number |

The first was built, with a note on the disk, writes held back until synced, and the watermark as proof of the disk. It [lost `local` writes](../disks/old-folder-at-its-own-path-resumes-sealed-stream.md), and was undone.
A spare stream, opened ahead and used by one later run, would do if the node could prove that its disk is no old copy. Cut off, it often can't.

No way is safe in every case. A node that starts in a cut sees the same whether its disk is the latest, or an old copy whose later self has ended all its streams. In the second case a migration, a delete or an import may have committed since, and the write that it took would be dropped or merged wrongly. To prevent that, no stream could ever end. A fix would need proof of the disk's age from outside the disk. After a boot in a cut there is none. After a mere restart the watermark may be one, so that case could be narrowed, though our attempt failed.

Test: `TestASiteThatRestartsWhileCutOffTakesLocalWrites`.

**Ended.** Writes of any kind at a cut-off site were [removed](../../decisions/bounded-and-causal/leftover-writes.md), and resends with them. `TestACutOffSiteTakesNoWriteThatCouldGoWrong` demands refusals. That a session which has seen a local write waits for its site, or is given up, is now a stated rule, and so is that a request ID belongs to one call. A node that is full of copies still keeps no site, and the test of that is expected to fail.
