# A site that has booted in a cut, or a regional's that has restarted, refuses reads once a key ends

**Found by** a developer (a model), by reading what [the fix for an edge's restart](restarted-site-refuses-reads-once-a-key-ends.md) left. A second reader (a model) showed it in the simulator.

**How it shows.** A cut-off site takes a put of 20 s, and starts again. It serves reads until that key's end. From then on every read of the group gets 503, until the cut heals. With no restart it serves them all.

**Cause.** A node that starts doubts the time, and refuses the calls of a group that may have work due. Only an edge whose machine ran on takes the time that this has counted. A regional doesn't, and after a boot with `--trust-disk` nothing has counted.

**To try.** A regional's sites could go by its machine's count too, if that stays out of what it tells other nodes. After a boot the only clock left is one that nobody bears out, and a wrong one would end keys early. Nothing has been built.

**Test.** `TestASiteThatHasStartedInACutReadsOnceAKeyHasEnded` is expected to fail.
