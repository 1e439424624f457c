# A `local` write may be refused when its cut ends

**Found by** a review (by a model) of what the manual doesn't promise. Both cases need local writes. In both the write is [kept](../../decisions/bounded-and-causal/kept-writes.md) for an operator, and the sessions that saw it get `session_lost` once.

**A cut-off site takes a used ID.** Another call has used the ID beyond the cut, so the second should get 409. It is answered `local`, and only its resend gets 409.
No fix exists: the site sees the same whether or not the first call was made, and if it wasn't, the site must take the write.
`TestACutOffSiteRefusesAnotherCallUnderAUsedID` was expected to fail.

**A write is refused on its second run.** It spends what an earlier call gave it at the site, but that call's [run at the owner counts](write-builds-on-a-skipped-run.md), and gave nothing.
No fix exists: the site can't tell that the earlier call has run elsewhere, so it must take both. The owner can then only set the second aside, or apply a write that its function refuses, which once made coins from nothing.
`TestALocalWriteOnASoundDiskTakesEffect` was expected to fail.

**It needn't have read that run.** A stricter checker showed this in one seed of 3,422. A spooled write doesn't say which keys it has read, so the owner runs every later one that read anything again. A spend from another counter is then refused if the other side has spent that too. With no skipped run, both would count, and overdraw it.
The proof above doesn't cover this. Each write could store the keys that it read, but that changes the spool's format only to let an overdraft pass, and has not been built.
Nor would it be enough. The counted run may have changed a key that the skipped one didn't, and the same client's next write must see that. So every record would need its run's keys too.
`TestALocalWriteThatReadNothingOfASkippedRunTakesEffect` was expected to fail.

**Ended.** The writes at a cut-off site that this needs were [removed](../../decisions/bounded-and-causal/leftover-writes.md). `TestACutOffSiteTakesNoWriteThatCouldGoWrong` demands their refusal.
