# A repeat was never sent once the one before had failed

**Found by** an independent tester (a model), trying to break the fix of [repeated-writes-lack-what-was-seen](repeated-writes-lack-what-was-seen.md). No release has it.

**How it showed.** A new client's first repeat was refused. Each try of the second timed out, with all nodes up.

**Cause.** The second waited for the first's call-off. That is sent only for a call that is known to write, which the client would have learnt from an attempt.

**Fix.** A call that was handed over is known to write.

**Test.** The conformance story "repeats go on behind one that is refused".

**Cost.** None.
