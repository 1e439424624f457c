# The TypeScript client threw at a result with a repeated key

**Found by** an independent tester (a model), as a lead, while comparing scripts with Node.

**How it showed.** `reply.value` threw for `{"n":1,"n":2}`, after the call had been applied.

**Cause.** The library that keeps large integers refuses that by default.

**Fix.** The last value counts, as in `JSON.parse`.

**Test.** "of a key that a result repeats", in `encoding.test.ts`.

**Cost.** None.
