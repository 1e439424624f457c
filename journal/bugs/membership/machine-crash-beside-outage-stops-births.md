# A machine crash beside an outage stops a group of three

**Found by** the project's own analysis, and then shown on real processes by an independent tester (a model). It is not fixed, since no fix is safe.

**How it shows.** One of three regionals is out, and the machine of a second crashes and boots. Births stop until the first is back, or its name is started with an empty folder.

## The proof

The voters are O, A and B.

| | run 1 | run 2 |
| --- | --- | --- |
| at first | O is out of everyone's reach, for as long as you like. A's volume is copied | the same, with no copy |
| then | A and O can reach each other, but not B. They are a majority of sound disks, so they must commit a write | A's machine is down |
| then | O goes out. A boots from the copy | A boots |

A has the same disk in both, and B has heard the same: nothing from either for a while. Clocks don't help, since a machine may be down for any time. Run 1 has one bad disk, so the write must survive, and A and B must refuse. So they refuse in run 2.

We looked again at having A *renounce* O while it is out, and tell B. That only moves the stop: in run 1, A and O would have to refuse, though both are sound and neither has restarted. Outages that overlap are far more common than crashes of machines.

The same runs, with two disks in A's place, stop five voters of which one is out and two have crashed. They also cover a folder that is copied to another machine, where it has no watermark.

**What avoids it.** An operator can rule run 1 out, with [`--trust-disk`](../../decisions/outages/trusted-disks.md). Without that, `status` names the awaited node.

**Test.** `TestAMachineCrashBesideAnOutageStopsNoGroup`, which is expected to fail.

**Narrowed later.** With five regionals the root and the directory [have five voters](../../decisions/operating/five-voters-for-the-directory.md), so these two faults no longer stop births. A group of three still stops.
