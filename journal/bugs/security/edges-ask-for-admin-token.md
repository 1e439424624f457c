# Every edge's console asked for the admin token

**Found by** a developer (a model), reading the journal and the code.

**How it showed.** An operator who opened an edge's address was asked for the one token that lets a stolen edge take the whole cluster.

**Cause.** Every node served the console.

**Fix.** An edge sends its visitor to a regional, and the page offers only regionals when its node falls silent. The CLI already preferred regionals. Edges still take the admin token in the API, as its interface demands.

**Test.** `TestAnEdgeSendsTheConsolesUserToARegional`. The browser's test of faults now opens the page at a regional, and kills that.

**Cost.** There is no console while no regional is in reach.
