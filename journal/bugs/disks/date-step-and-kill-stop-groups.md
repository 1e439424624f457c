# After a step of the date, a mere kill stopped groups beside an outage

**Found by** an independent tester (a model), working on the core and the disk.

**How it showed.** With r3 out, r2 was killed, and started with its date 3 s further from its time since boot. It dropped its watermark, and its group gave no answer in 30 s.

**Cause.** A boot that seems to have moved is the sign of a machine that was put back with its memory. The boot was dated once in a run, so a step counted weeks later.

**Fix.** A running node looks at its date every 2 s. Once it has seen a step three times in a row, and heard its peers each time, it dates the boot again. Had the machine been put back, any peer in reach that could tell would have exposed it by then.

**What stays.** A step while the node is stopped, or in the 6 s before, still drops the watermark. That is just how a machine looks that was saved with its node stopped, and put back. The tester's script moves the clock between two runs, so it demands that such a machine vote, and we don't follow it.

**Tests.** `TestAKillAfterAStepOfTheDateStopsNoGroup` has the outage, a step of 3 s under the running node, the kill, and a call that needs its vote. `TestAStepOfTheDateThatNoPeerHasWitnessedDropsTheWatermark` has a step while the node is cut off, and one while it is stopped. The node takes its date from its config: no machine's real date was stepped.

**Cost.** A wake-up every 2 s.
