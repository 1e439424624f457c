# A compiler that runs alone may pass its node's budget (open)

**Found by** a review of the docs (by a model).

**How it shows.** A node and its compiler together hold more than `memory_mib`. A Go function takes about 105 MiB to compile, and a module may take 768. Under a cgroup's limit the node ends the compiler first, and then lacks the function.

**Cause.** Every node compiles every function that it runs, and a module's limits are the same on all.

**Why it stays.** A compiler that needs more than the budget either passes it or never finishes. To end it would leave a small edge refusing every call to an ordinary function, on a machine that has the memory. Only compiling elsewhere would avoid both, and nodes have no way to give each other compiled code.

**What was tried.** Collecting the compiler's garbage sooner gains little. On one core, the samples' module peaked at 63 MiB of private memory, and at 56 with `GOGC=10`, for a sixth more time.

**Test.** `TestALoneCompilerKeepsToTheBudget` is expected to fail.
