# A reset by root left credentials that the node couldn't read

**Found by** an independent tester (a model), as a lead, and shown by a test.

**How it showed.** After `reset-admin-token` as root, `credentials.json` belonged to root, with mode 0600. The node runs as another user.

**Cause.** Saving replaces the file with a new one.

**Fix.** The command gives the file back to its owner.

**Test.** `TestAResetByRootLeavesTheCredentialsToTheirOwner`, which needs root.

**Cost.** None.
