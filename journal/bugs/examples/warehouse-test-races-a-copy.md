# The warehouse's test raced a feed's copy

**Found by** a developer (a model), running the examples' tests on a busy machine.

**How it showed.** Flo was put back, where the test expected her to be left alone.

**Cause.** The test counted on a deploy being quicker than the copy of her large satchel, which the node finishes by itself. With a whole copy, to put her back is right.

**Fix.** The test waits for the copy, and then cuts it short in the database, as it drops one of Gus's changes. It expects the same lines.

**Test.** The warehouse's.

**Cost.** None.
