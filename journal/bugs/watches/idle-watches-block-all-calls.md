# Idle watches stopped all calls

**Found by** an independent tester (a model), working on limits.

**How it showed.** Beside 4,500 idle watches at a 256 MiB edge, a lone caller timed out for 14 of 20 s.

**Cause.** Each held read took one of the entry's places for calls in flight. With all taken the intake started no client's call, and a queue that nothing leaves isn't taken for overload. Watches also shared the calls' budget of memory.

**Fix.** Watches take no place, and have a budget of their own. The intake no longer waits for places: [a call with none is refused](../serving/cut-off-entry-ignores-timeouts.md).

**Test.** `TestIdleWatchesTakeNoPlaceOfACall` and `TestWatchesTakeNoRoomFromCalls`.

**Cost.** None known.
