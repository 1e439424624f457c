# Many writes with large results still take a small node past its memory

**Open.** Found by an independent tester (a model), trying to break [the fix for large results](large-write-results-pass-memory-budget.md).

**How it shows.** 100 callers each make one write with a result of 5 MB at a 256 MiB edge, and repeat it after a 429. The edge peaked at 246, 258, 280 and 342 MiB, where the last release reached 370. In a causal group, with no repeats, it was 257 and 304.

**Cause,** not profiled. The limit counts only an owner's writes that have yet to commit. One caller at a time already reaches 241 MiB, so most is held after the commit: probably the records, in the store's flushes and compactions. A causal site's writes don't pass the limit at all.

**Tried.** Only that limit. A lower one can't help, since one write must always go.

**Test.** `known-issues/retried-large-writes-pass-memory`, expected to fail.
