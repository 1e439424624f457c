# Failed timers took a group to 50 MiB, and their retry stopped it

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** A bad deploy failed 50,000 timers, each with an error of 1,000 bytes. After the rollback the group answered nothing.

**Cause.** Each timer kept its whole cause, and the retry rewrote them all in one write, which fit no frame.

**Fix.** Past 100 failures, a group keeps 64 bytes of a cause. A retry goes in slices of about 256 KiB, each after the last has committed. Causes don't count against a timer's or a message's run.

**Test.** `TestARetryOfManyFailuresGoesInSlices` and `TestThousandsOfFailedTimersKeepShortCausesAndAllRingAfterADeploy`.

**Cost.** `tagalong failed` shows later causes cut short. If the owner fails amid `tagalong retry`, the rest keep their usual times.
