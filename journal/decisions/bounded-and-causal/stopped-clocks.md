# Bounded reads when the monotonic clock misses time

## The problem

A copy serves while its proof is younger than the bound by the monotonic clock, less 5%. A hypervisor may stop that clock with its guest: with 10 s hidden, an edge
answered with a total that was 5 s out of date. And chrony slews by up to 8.3% by default. An owner's confirmation, which serves its own bounded reads and the
copies' proofs, had both faults too.

## What we did

One function, `Mesh.MaxAge`, says how old a proof may be, for copies and owners alike. Other clocks can only lower it.

| sign | effect |
| --- | --- |
| the node's date, or the regionals' median, steps forward by over 10 ms against the monotonic clock | all earlier proofs are void |
| a read, or a renewal, carries a time that is ahead of the node's | the difference comes off the bound |
| none | an eighth comes off the bound, since Linux slews by a tenth at most |

| not chosen | against it |
| --- | --- |
| let the monotonic clock jump with the date | request IDs age by it, so a wrong date would expire them early |
| `CLOCK_MONOTONIC_RAW` | Go doesn't read it without a system call, and a wider margin closes the same gap |
| learn how far ahead callers usually are, and allow for it | one caller with a fast clock would hide a pause from all the others |

The wider margin takes 150 ms of a 2 s bound. A renewal now accepts a confirmation of 250 ms and not 400, so a copy has as long to renew as it had.

The price falls on callers whose clocks are fast. Of 1,000 simulated reads at a copy, at random moments:

| the caller's clock is ahead by | 0 | 0.25 s | 0.5 s | 1 s | 2 s |
| --- | --- | --- | --- | --- | --- |
| answered by the copy, not the owner | 1,000 | 1,000 | 928 | 466 | 0 |

## What remains

A node whose clocks all stood still, and that is asked by a caller who gives no time, has no way to know. It may be wrong until its date is set or its proof runs
out: for less than one bound after it resumes. Only a round trip for every read would close that, and that is the strict level.

Our first story for the slew passed without the margin. It slowed only the monotonic clock, so the date seemed to step and the first rule caught it. A real slew slows both.
