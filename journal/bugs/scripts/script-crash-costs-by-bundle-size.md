# A script's crash took longer the larger its bundle was

**Found by** a tester (a model) who wrote a game from the docs.

**How it showed.** Once a script imported zod, a crash took 18 ms, against 0.8 without. Any player could cause one with a malformed argument.

**Cause.** To name the lines of a stack, the SDK split the text that says where each line of the bundle came from. Memory doesn't last, so it did that at every crash.

**Fix.** Each line has ten hex digits, so the SDK slices out the few that it needs.

**Test.** "a crash is cheap however long the bundle is", in `internal/tools/project/test/schemas.test.ts`.

**Cost.** None. In the sandbox a crash now takes 86 µs with all of zod bundled, and 454 µs with an argument of 1,000 objects, nearly all for its decoding.
These are medians of 100 strict reads at their owner on a busy machine, in ms, from three alternating rounds:

| module | a call that succeeds | one that crashes |
| --- | --- | --- |
| zod, before | 4.5, 3.7, 3.4 | 21.6, 18.2, 16.5 |
| zod, after | 4.1, 3.5, 3.7 | 4.2, 3.7, 3.8 |
| no zod, before | 4.3, 3.7, 3.6 | 4.7, 4.0, 4.2 |
| no zod, after | 4.4, 3.9, 3.6 | 4.5, 4.0, 3.8 |
