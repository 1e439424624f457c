# A far site confirmed a result that wasn't stored

**Found by** an outside check of [blind runs](../../decisions/bounded-and-causal/causal-writes-at-the-owner.md). A Go write picked loot by `for item = range loot { break }`, and stored it. A far site answered `yes` with one item.
A repeat under the same ID reached the owner first, ran there, and stored another: 16 times in 20. `select` and `maphash` count as blind too.

**Cause.** Every Go call seeds its runtime through the import `seed`, which therefore can't count as asking for randomness. But it drew from the run's seed, so two blind runs weren't alike.

| option | verdict |
| --- | --- |
| `seed` ends blindness | No Go write would be answered early |
| The guest tells whether the runtime drew | Making a map draws, and so do type assertions. Modules that are deployed wouldn't tell |
| All of a causal write's randomness comes from its ID | A refusal could show a roll, which the repeat would get again |
| **Only `seed` does** | Chosen. It needs no deploy, and costs a causal write one short SHA-256 |

The hash covers the group, so a lucky ID is no use elsewhere, and the module's hash, which no player is told. One who has the very module could search for an ID that gives a certain order, until [versions got secrets](../security/causal-write-has-weak-randomness.md). `math/rand` and `c.Rand()` stay out of its reach.

**What the first fix missed.** It hashed the current module. While a migration is postponed the old code runs, so a repeat there got another order than the early answer from before the deploy: 4 times in 4 on real processes.
The [lease](../deploys/early-answer-across-deploy.md) rightly let it run, under the same version. The hash is now of the module that runs.

**Tests.** `TestRunsOfOneCausalWriteShareTheirMapOrder`, and the story "an early write is repeated while its site holds up a migration". The first check then gave 0 in 20.
