# A deleted causal group went on taking writes

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** For up to 4 s after `delete` returned, sites answered writes as saved. Their messages never ran.

**Cause.** The delete neither told the sites nor waited for them.

**Fix.** A delete, like [a migration](../deploys/deploy-loses-causal-adds.md), commits only on a state with no open stream. It looks for undelivered messages once the sites' writes are in. If a holder is found down, the delete is refused with its name, and the other sites open again.

**Test.** The simulator's story "a causal group's sites are called right after its delete".

**What we got wrong.** We considered sealing an absent site's stream short. That site and its buddy would go on answering writes as saved.

**Cost.** A causal group can't be deleted while one of its sites is out. A node that is cut off just after its site has closed goes on reading its copy until it is back.
