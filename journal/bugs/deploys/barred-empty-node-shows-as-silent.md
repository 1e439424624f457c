# A barred node with an empty or old disk showed as silent

**Found by** an independent tester (a model), rehearsing an upgrade.

**How it showed.** After an upgrade was finished, a node that had had the new release was started with the old one, on an empty disk. It was barred, but `status` showed it as silent, and `tagalong upgrade` left it out.

**Cause.** A barred node says nothing to its peers, so both commands judged it by its entry in the root. It was barred before it could write there.

**Fix.** A handshake agrees on the latest version that both releases have. Each node's report names the peers whose open connection is below the cluster's version, and a silent one of those counts as barred. Nothing is remembered once a connection closes, so a node that is upgraded and then dies is not taken for barred.

**Test.** The last checks of `TestAClusterIsUpgradedOneNodeAtATime`.

**Cost.** A field in a node's status, `outdated`.
