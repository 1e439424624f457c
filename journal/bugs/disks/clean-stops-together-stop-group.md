# Two clean stops beside an outage stopped a group

**Found by** an independent tester (a model), working on disks and restarts.

**How it showed.** One regional was dead. The other two were stopped together and started again, and births stopped. After two kills they went on.

**Cause.** The node that stopped last had nobody at its roll call, and so no attester.

**Fix.** A peer that has called its own roll in the last 40 s, and has stored testimony of this run, counts as present.

**Test.** The story "one of three voters is dead, and the others stop cleanly, both before either starts".

**Dropped as unsafe.** With a whole watermark, a peer that was away could attest, as it does after a kill. But a run could then vote with that peer alone, and a copy of the farewell excuse it after a boot.

**Cost.** Such a peer is awaited if it doesn't return and this machine is booted.
