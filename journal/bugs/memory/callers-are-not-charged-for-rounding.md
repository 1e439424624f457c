# Callers were charged for lengths, and held capacities

**Found by** a review of `TestMischiefCostsOnlyItsMakers`, which let the heap pass the charges by an eighth and 2 MiB. A developer (a model) traced that.

**How it showed.** Arguments of 32 KiB and a byte, or unfinished WebSocket messages, took up to a quarter more heap than they were charged. The test's own sizes are powers of two, which hid the first.

**Cause.** The allocator rounds a size up, and a buffer grows by a quarter at a time. Budgets counted lengths.

**Fix.** Arguments, sessions and bodies are charged as the allocator rounds them, and buffers by their capacity. Unsent answers fill each piece before they begin the next.

The 2 MiB were no caller's. By a heap profile, what stays once all have left is the test's own lists and connections, and the runtime's. The test now wants the charges, with each connection's 48 KiB place, to cover all that the callers' leaving frees, with no slack.

**Test.** `TestACallerPaysForWhatItsSizesAreRoundedUpTo`.

**Cost.** Up to a fifth fewer large calls or unfinished messages fit a budget.
