# Recursion with wide frames ran far past the stack's limit

**Found by** an independent tester (a model), working on the sandbox.

**How it showed.** A handwritten function that calls itself, and then makes 144 calls of sixteen results each, took an edge of 256 MiB to 253. Its stack had grown to 62 MiB when the limit of 4 was checked. Many live values, many parameters and crash texts of 60 MB did no such harm.

**Cause.** The meter took a frame to be bounded by its function's length, but an instruction of two bytes can yield sixteen values.

**Fix.** Those values count toward a function's size and its frame. The edge peaks at 186 MiB.

**Test.** `TestRecursionWithManyResultsStopsNearTheStacksLimit`.

**Cost.** None for code whose calls and blocks have one result at most.
