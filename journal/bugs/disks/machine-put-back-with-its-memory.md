# A machine that is put back with its memory can lose a write

**Found by** the project's own analysis of [old disks](../../decisions/old-disks/two-old-disks.md). It is not fixed, since no fix is possible.

**How it shows.** A running node's machine is saved with its memory. The node then helps to commit a write. The machine is put back, and votes at once with the voter that lacks the write.

## The proof

The voters are O, A and B, and B is cut off from the other two.

| | run 1 | run 2 |
| --- | --- | --- |
| at first | A's machine is saved | A is paused |
| then | O and A commit a write | nothing is called |
| then | O goes out. A is put back, and reaches B | O goes out. A goes on, and reaches B |

A has the same memory and disk in both, and B has heard the same. In run 2 a majority is up and nobody has restarted, so the group must be served. Whatever serves it loses the write in run 1.

A step of the date doesn't tell them apart: a paused machine has one too. A counter that the hypervisor changes at each restore would, but few machines have one that a program may read. Writing to every voter would too, and no group could then outlive any node.

The same runs, with a killed process in place of a paused one, cover a machine that was saved while its node was stopped. A far site that is put back can also [end its stream short](../causal/crashed-site-waits-for-absent-buddy.md) of a write that it had called saved.

## Where the hypervisor helps

Linux's vmclock device has such a counter. A node maps its page, and compares the count at the end of each turn, before frames and answers leave: 2.7 ns (`BenchmarkReadingTheGeneration`). On a change it starts again as after a power cut. The watermark names the count too, which covers a node that was stopped.
A boot ID won't do, since it goes back with the memory, and VMGenID's event comes after the node has run. `TestANodeWhoseMachineIsRestoredAwaitsItsPeersWord` uses a file in the device's place. It has not been run under a hypervisor, and the unit's settings have only passed `systemd-analyze verify`.

## A partial fix, rejected on paper

A node could take a leap of its date, or of its peers' time, for an unclean start. But a restored machine votes before its date is set, so the loss remains. And each pause by a hypervisor would stop the node's groups beside an absent voter, of which a city always has some.

Any peer that has heard from A since [exposes it](../../decisions/old-disks/two-old-disks.md), within a round trip.

**Test.** `TestAMachineThatGoesBackWithItsMemoryLosesNoWrite`, which is expected to fail.
