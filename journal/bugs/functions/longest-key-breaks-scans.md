# A key of exactly 1 MiB failed every scan that reached it

**Found by** an independent tester (a model), working on functions.

**How it showed.** The key could be stored, and scans then got "a key has 1048577 bytes".

**Cause.** A scan goes on from its last key and a zero byte, and the host held that start to the limit of a key.

**Fix.** A scan's start may have one byte more. Deployed modules need no change.

**Test.** `TestAScanGoesOnFromTheLongestKey`.

**Cost.** None.
