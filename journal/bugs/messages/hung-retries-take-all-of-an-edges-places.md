# Hanging retries of 128 groups kept all other groups at their edge from the endpoint

**Found by** an independent tester (a model), working on connectors.

**How it showed.** Beside 300 groups with one hanging retry each, half of 40 other players' requests met their deadline unsent.

**Cause.** Retries were held to half of a group's places, but could take all of a node's and of a regional's. A request that found no place waited for its group's next wake.

**Fix.** Retries get half at each of the three. A request that finds no place [waits in line](waiting-messages-swamp-the-cluster.md), and first attempts are called up first.

**Test.** The story "many groups' retries that hang leave room for another group's request".

**Cost.** The request to a regional has one more field, from cluster version 9.
