# After an accepted loss, a wiped node of a test city never rejoins

**Found by** an independent tester (a model), trying to break `accept-loss`. It is fixed.

**How it shows.** In a city of `up`, a loss is accepted. Later a node is killed, wiped and started. Its peers refuse it for good, and its log says to start it with an empty folder.

**Cause.** A node that joins takes its seed's stamp. But `up` makes a node's credentials itself, from the cluster's secrets, and those had no stamp.

**Fix.** `up` reads the stamp from its machine's folders as it starts, and gives it to each node that it enrolls. If all of one machine's folders are emptied while `up --machines` is stopped there, it has none to read. Start it once, stop it, and give those folders the stamp with `accept-loss`.

**Test.** `TestAWipedNodeRejoinsAfterALossWasAccepted`.
