# The repeat of an applied write was refused after a deploy

**Found by** an independent tester (a model), working on functions.

**How it showed.** A write's answer was lost. Then came a deploy whose migration failed, or a rollback to code without the method. The repeat got 422 or 404 with `applied: "no"`, though the purchase stood.

**Cause.** The owner had several ways out. A method's own refusal came after the search for a repeat and the check of the client's order, and was confirmed by a quorum. A failed migration and a missing method came before all three, and the entry refused a missing method without asking the owner at all.

**Fix.** `Server.invoke` has one order: a repeat, then the client's order and its fences, then the method's existence and access, then the migration. Every failure leaves by `Server.refuse`, which fences a firm write and has a quorum confirm the rest.

An entry that would refuse a call with a used ID asks the group first, if some version of the function let that caller use that method as a write. That condition keeps a player from reaching groups that it never had access to. The question creates no group, and the caller gets the entry's own refusal unless the call was a repeat. In a causal group with open sites the refusal says `unknown`, since one of them may hold the write.

**Test.** The simulator's story "a write is repeated after a deploy that would refuse it": a failing migration, a removed method, and access taken away.

Answering `unknown` at the entry was simpler, but the caller would then repeat for ever and never learn the outcome.

**Cost.** Such a call takes a trip to the owner, and gets 503 in place of 403 or 404 while its group is out.
