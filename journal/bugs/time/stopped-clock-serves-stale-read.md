# A bounded read with no time from its caller could be too old

**Found by** a review (by a model) of what the docs admitted.

**How it showed.** The docs admitted it. A hypervisor stops a cut-off node with all its clocks. When it resumes, a plain HTTP read is answered from a proof that ran out long ago.

**Cause.** [Only another clock can show such a pause](../../decisions/bounded-and-causal/stopped-clocks.md), and that read brought none.

**Fix.** Such a read goes to the owner, and is confirmed by a quorum as a strict one is. Both clients send their time, and so does any caller with `Tagalong-Sent-Ms` or a fresh UUIDv7.

**Test.** The simulator's story "a copy is frozen, and nobody knows the time". The simulator's other calls now bring their time.

**Cost.** Plain reads with no time cost what strict ones do, and a cut-off node refuses them at once. A caller whose own clock is behind still hides that much of a pause.
