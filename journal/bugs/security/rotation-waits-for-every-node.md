# `rotate certificates` failed while any node was out

**Found by** a review of the docs (by a model).

**How it showed.** After 20 s the command named the nodes that had no new certificate, and all the old ones stayed good. In a city some edge is nearly always out.

**Cause.** A node whose certificate has ended needs a join token to come back, and machines don't keep one. One serial ended every name's certificates, so the rotation ended nothing until every member had renewed.

**Fix.** The signed credentials spare the absent names, each at the least serial that it had. Two copies merge by the higher serial for each name, so a replay spares nobody again. Regionals ask the spared nodes every few seconds, and end a name's old certificates once it has renewed or was removed. `rotate` and `credentials` name them.

**Test.** `TestCertificatesAreRotatedBesideAnOutage`, and `TestTrustMergesInAnyOrderAndLosesNothing`.

**Cost.** The command succeeds while the absent nodes' old certificates are still good. Below cluster version 7 it fails as before, since an earlier release would lock them out.
