# A TypeScript write that waited in vain reported another call's refusal

**Found by** an independent tester's (a model's) check of the clients, run again after the first fixes.

**How it showed.** A write with a timeout of 15 ms failed with `conflict`, in each of five runs of the clients' check under faults.

**Cause.** A write whose time ends in line reports the line's last error. TypeScript noted every error there, even one that had ended its own call. That was seldom seen until [call-offs](../causal/unsettled-write-lands-last.md), for which `conflict` is an ordinary answer.

**Fix.** Only an error that its call outlasts is noted, as in Go.

**Test.** "a write that waits in vain is not given another call's refusal".

**Cost.** None.
