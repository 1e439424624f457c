# A timer starved behind a repeating one

**Found by** an independent tester (a model), working on functions.

**How it showed.** Beside slow calls and a slow timer of 100 ms, another timer was 40 s late.

**Cause.** Due timers run in the order of their entries in the index, and only the first slow one starts. A timer that was due whenever anyone looked kept its first entry, at the head.

**Fix.** A timer's entry now moves with it. That came with the bound on the index's size, which removes an entry when its key changes.

**Test.** The story "a timer is due among slow calls and a slow repeating timer".

**Cost.** None.
