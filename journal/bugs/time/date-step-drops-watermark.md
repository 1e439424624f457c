# A step of the date made a killed process count as a crashed machine

**Found by** a model that read the code against the manuals of what it relies on.

**How it showed.** One of three voters was out. A second was killed and started again, and its date and its time since boot had moved 3 s apart. The group gave no answer in 30 s, and the log named no cause.

**Cause.** A machine that is put back with its memory seems to have booted later, once its date is set. So the [watermark](../../decisions/outages/watermark.md) was dropped if the time of the boot had moved by 2 s. Any step of the date does that, and boxes with no battery have one after each boot.

**Fix.** Only a move to a later time drops it, and the log then says so. And once in each run, when the node is sure of [the cluster's time](../../decisions/bounded-and-causal/cluster-time.md), it stores the time of the boot by that, if it is later. A slow date that is put right then moves nothing.

To store it anew all through the run would also hide a restore of the running machine.

**Tests.** `TestAMemoOutlastsAStepOfTheDateThatIsNoSignOfARestore`.

**What was left.** A date that stepped beyond the cluster's time still dropped it, until [a later fix](../disks/date-step-and-kill-stop-groups.md).
