# A reset of the admin token left its development tokens good

**Found by** an independent tester (a model), working on the operator's commands.

**How it showed.** In a cluster upgraded from the first release, `reset-admin-token` ended the admin token, but every node still took its development tokens.

**Cause.** That release stored their key with no date, and such a key was good under any admin token. `rotate` dated it first, but a reset works on a stopped node's folder, and can't.

**Fix.** An undated key is good only under the cluster's first admin token. `rotate` needs no step of its own now.

**Test.** `TestAnUndatedDevelopmentKeyEndsWithAnAdminTokenThatIsResetOnADisk`.

**Cost.** If the first release had changed the admin token, its development tokens are refused after the upgrade, until the next is minted.
