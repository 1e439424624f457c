# A barred node with an empty or old disk shows as silent

**Found by** an independent tester (a model), rehearsing an upgrade. It is open.

**How it shows.** After an upgrade is finished, a node that had the new release is started with the old one, on an empty disk or an old copy. It is barred, and says so at `/healthz` and in its log. But `status` shows it as silent, and `tagalong upgrade` leaves it out.

**Cause.** A barred node says nothing to its peers, so both commands judge it by the versions in its entry in the root. It is barred before it can write there, and the entry is still the new release's.

**What was done.** The remedy for a silent node names `/healthz`, and the docs describe the case.

**Fix to try.** Each peer keeps the versions that a node offered at its last handshake, and gives them in its status. Those would count before the root's.

**Test.** The last check of `TestAClusterIsUpgradedOneNodeAtATime` is expected to fail.
