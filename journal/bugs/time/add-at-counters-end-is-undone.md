# A saved add was undone if it ran as its counter ended, and the group then moved

**Found by** an independent tester (a model), working on the core, with a record of clients' requests.

**How it showed.** An add answered 2 in its counter's last millisecond. The group moved to a node whose clock was 100 ms behind, and a strict read gave 1.

**Cause.** The add was dropped, since the counter had ended by the time it was applied. But nothing stored that time, so the next owner could run before the end. A put whose end had come was dropped in the same way.

**Fix.** A write that is dropped so takes the group's time to that end.

**Test.** `TestAWriteThatMeetsItsKeysEndTakesTheGroupsTimeThere`.
