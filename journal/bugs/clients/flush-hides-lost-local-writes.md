# Flush and close told of one lost local write, and hid the others

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A cut-off site lost its disk, and the function refused three kept writes when they were sent again. The program heard of one.

**Cause.** There was room for one refusal: in Go for the whole client, and in TypeScript for each group, of which `close` took one.

**Fix.** Every refusal is kept until it is reported. One error names them all, a line for each.

**Test.** `TestFlushNamesEveryWriteThatMayBeLost`, and "flush names every write that may be lost" in TypeScript, with the same for `close`.

**Cost.** A program that never flushes keeps a line of text for each such write.
