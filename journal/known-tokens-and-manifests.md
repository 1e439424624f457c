# Two gaps that stay open

## A node that is cut off takes calls under an ended token

A cut-off site must go on serving its causal groups, and it can't know whether a token has ended since the cut. To refuse all tokens then would break that promise for every player, so nothing was tried.
Requests that change the cluster [read the root](ended-admin-token-takes-cluster-back.md). `TestANodeThatIsCutOffTakesNoCallUnderAnEndedToken` is expected to fail.

## A first-release store with a torn manifest is set aside

An independent tester (a model) read this in the code. That release's store kept no count of what it had flushed. A manifest that a power cut has torn looks like one that has lost its end, with saved data behind it.
So the upgrade takes it for damage, and the node rejoins empty. Starting the first release once more should avoid that, since Pebble then writes a new manifest; this was not tried. `TestAStoreOfTheFirstReleaseOpensAfterAPowerCutInItsManifest` is expected to fail.
