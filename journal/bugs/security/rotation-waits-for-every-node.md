# `rotate certificates` fails while any node is out (open)

**Found by** a review of the docs (by a model).

**How it shows.** After 20 s the command names the nodes that have no new certificate, and all the old ones stay good. In a city some edge is nearly always out.

**Cause.** A node whose certificate has ended needs a join token to come back, and machines don't keep one. So the rotation ends nothing until every member has renewed.

**To try.** End the old certificates of every name but the absent ones, and each of those once its node has renewed. That changes the signed credentials' format. It was not attempted.

**Test.** `TestCertificatesAreRotatedBesideAnOutage` is expected to fail.
