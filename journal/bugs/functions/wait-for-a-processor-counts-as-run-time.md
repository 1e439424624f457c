# A run's waits for a processor counted towards its 10 s

**Found by** CI, at a load of 300 to 600 on 32 cores.

**How it showed.** `TestALoopOfQueriesRunsOutOfFuelAsIfEachScanned` got `overloaded` for a run that takes 1.2 s of CPU. A message, a timer or a migration would have been marked as failed.

**Cause.** A slice counted as its wall time, up to 5 ms. After a longer one the thread's CPU clock was read, but could only raise the sum. So each time that the kernel gave the processor away cost the guest 5 ms.

**Fix.** After a long slice the sum is set to the thread's clock.

| one core, shared with six loops and two other runs | CPU | counted |
| --- | --- | --- |
| before | 2.45 s | 3.95 s |
| after | 2.51 s | 2.56 s |

The full 10 s was not seen again, so a CPU that its neighbours had slowed may have done the rest.

**Test.** `TestWaitingForAProcessorIsNotTheGuestsWork`. Before the fix its 1,000 waits counted as 5 s.
