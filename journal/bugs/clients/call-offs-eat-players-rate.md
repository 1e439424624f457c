# Call-offs use up a player's rate

**Narrowed, and still open. Found by** an independent tester (a model), trying to break a fix of [late-write-passes-after-64-failures](late-write-passes-after-64-failures.md). No release has it.

**How it shows.** A player whose app makes its own IDs passes its rate for 5 s, and then writes 35 times a second. The Go client needs 22 s to recover, and the fourth release's 4 s.

**Cause.** Each failed write leaves a call-off, which counts as a call and goes before the next write.

**What was mended.** With no end to those call-offs, the player never recovered. That change was undone, so they end after a group's first 64. Doing without them would bring back [a lost write](refused-strict-repeat-fences-nothing.md).

**Not tried.** One call could fence many IDs.

**Test.** `TestAWriteThatIsRefusedForItsRateCostsNoFurtherCall` is expected to fail.
