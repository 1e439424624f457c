# A drain ended while causal groups still awaited the node as a site

**Found by** an independent tester (a model), working on changes of nodes.

**How it showed.** A site was killed, started, drained at once and switched off. 8 of 8 deletes were then refused, since it "may hold saved writes".

**Cause.** A drain counted only this run's streams, and those with writes on the disk. An earlier run's idle stream stayed open until its owner asked about it, once in 10 s.

**Fix.** A draining node renews each causal copy, and gives its last word on every stream of its own that the copy shows. It repeats that until the owner has it. The drain waits for all of this. No new record is needed, since a copy is stored with its group's streams.

**The same mistake elsewhere.** The story also found a stream that the site had asked for, and whose opening it had missed. The renewal shows that one.

**Test.** The story "a site is killed, drained at once and switched off", with its mutant.

**Cost.** A drain takes a renewal longer, and a hearing after a restart.
