# A copy of the founder's folder served as the root

**Found by** an independent tester (a model), working on disks and restarts.

**How it showed.** The first regional was put back to a copy from just after `found`, and started out of reach of the others. It answered 404 for a live function, and took a setting that was later gone.

**Cause.** The founder is then the root's only voter, so it needed nobody's word. Only births waited for the root to grow.

**Fix.** Until it has grown, the root takes only joins, reads of the catalog and records of restarts. And no call is refused on the word of a root that has one voter. We first counted every such read as failed, but a node that joins needs one.

**Test.** The story "the founder goes back to its first folder".

**Cost.** A deploy or a setting waits until three regionals have joined.
