# Two checks fail for their own rigs

**Found by** CI, at 3f402e17.

**A race in the simulator.** A lane that takes its turn early read the world's share of slow calls, which a scenario may change before the lane is back. The race detector reported that. The node played no part.
The turn now has its own copy of that share, as it has of the disk. Seeds draw what they did.

**A refusal taken for an answer.** Under emulation, at the lowest priority on a full machine, one call of `TestRandomModulesAgreeWithV8` waited so long for a worker that the sandbox refused it, as it should. The test compared the refusal with V8's result.
We take starvation for the cause, and have not reproduced it. Such a call has not run, so the test now makes it once more. Every result is still compared, and a second refusal fails.
