# Retained values have no limit in bytes

**Open. Found by** an independent tester (a model), checking the fixes for late writes.

**How it shows.** After 800 values of 500 KB had expired, a causal group's size was 24 bytes. Its move took 6 to 10 s, or 15 s with a site dead. Before values were retained, it took about 0.01 s. A long outage could fill a disk this way; nobody has tried that.

**Cause.** [An expired value is retained](../../decisions/bounded-and-causal/retained-values.md) until every site has seen it go, or for 200,000 writes. It moves with its group, but counts in no size.

**Not tried.** Past a limit, drop the oldest, and keep for an operator the late writes that may have run on them.

**Test.** `TestRetainedValuesHaveALimitInBytes` is expected to fail. It allows four times a group's greatest size.
