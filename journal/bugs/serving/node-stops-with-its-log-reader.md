# A node ended or froze with the reader of its log

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Standard error was a pipe whose reader had gone, or had stalled. The node served until a peer failed. The line about that then killed it with SIGPIPE, or blocked its loop, so one failure became two.

**Cause.** The node logs within its turns, straight to standard error.

**Fix.** `node` and `up` take SIGPIPE, and write standard error through a queue of 256 KiB that never waits. Lines that find no room are dropped, and a line in their place counts them.
The command's last error goes the same way, and is given a second, or a node with a failed disk could not have exited.

**Tests.** `TestANodeOutlivesTheReaderOfItsLog` in `e2e`, and `TestAStalledLogLosesLinesAndCountsThem`.

**Cost.** Lines are lost while the reader is far behind. A process that is killed, or panics, may lose the lines of its last moment. A panic's own text still goes straight to standard error.
