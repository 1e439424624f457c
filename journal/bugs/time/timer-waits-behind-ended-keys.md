# A timer rang ten seconds late behind keys that had ended

**Found by** an independent tester (a model), working on functions.

**How it showed.** 100,000 keys of a group ended together, and a timer set for a millisecond later rang after 9.7 s.

**Cause.** Keys and timers share an index by time, of which a group does 256 entries a tick.

**Fix.** While it is behind and has met no timer, it also looks at the timers themselves. No call sees the ended keys, so nothing depends on their going first. The timer now rings after 24 ms.

**Test.** `TestATimerDoesNotWaitForTheKeysThatEndedBeforeIt`.

**Cost.** A scan of the timers each tick of such a backlog. A group with over 256 timers, or 1 MiB of them, still takes them in the index's order, which bounds that scan and keeps them in order.
