# The Go client's clock fell behind while its machine slept

**Found by** an independent tester (a model), reading the clients.

**How it showed.** It was read in the code. After a sleep, and until an entry next told the time, request IDs were dated before the sleep, and could be refused as expired. Bounded reads carried that time too, so they couldn't expose a node that had slept as well. Tokens were renewed late.

**Cause.** The client added Go's monotonic clock to the last time that it was told. On Linux and macOS that clock stands still in a sleep.

**Fix.** It adds a clock that doesn't: `CLOCK_BOOTTIME` on Linux, and `CLOCK_MONOTONIC` on macOS. The date was no choice, since it may be set. TypeScript has no such clock, and [asks an entry](phone-clock-step-fails-hedged-write.md).

**Test.** `TestTheClockGoesOnWhileTheDeviceSleeps`, with a stand-in for that clock. No machine was put to sleep.

**Cost.** A system call for each reading. A frozen virtual machine whose clocks all stand still is still behind until an entry tells the time.
