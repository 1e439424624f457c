# One lost write failed every repeat after it

**Found by** an independent tester (a model), trying to break the fix of [repeated-writes-lack-what-was-seen](repeated-writes-lack-what-was-seen.md). No release has it.

**How it showed.** A neighbour's local write was lost with its site's disk. Each of the three repeats that had seen it got `session_lost`.

**Cause.** Each repeat brought its own tokens, so going on without one's did nothing for the next.

**Fix.** A repeat is sent again with what remains, as its first client would have done.

**Test.** The conformance story "repeats outlast a neighbour's write that they had seen".

**Cost.** Like a kept write, it then [outlives its cause](../causal/causal-limits.md).
