# A slow read is confirmed while it runs

## The problem
In a cell that was out, a studio's lists were late three times as often as its writes, though a write must also sync. The samples' lists were late less often than their writes.

My first guesses were a cold instance, or a method with no history at its new owner. The cause was the order of two waits. A read on a worker asked its quorum only after its run.
In a bid that is too late to ride on it. If the run ended before the win it was thrown away, and the read ran again. Either way the winner then had to ask once more.

## What changed
The wait begins with the run. The answer is then that of a run within the turn, only delayed, so it stands even if the group has moved meanwhile.

| these still ask afterwards | because |
| --- | --- |
| a run that observes the time, or fails | It may write the header, or be excused by later state. Its first question is wasted |
| an attempt that joins a running read | It came after the question |
| a run that steps aside | It is short, and would lose its short cut |

A read on a worker loses that short cut to a far entry, which had needed a result of under 8 KiB. A slow *write* in a bid is as it was.

## Measured
`commute` on `far-12-dense-2ms`, 20,000 players at 6,000 calls/s for 36 s, seed 48301, on twelve cores of a shared machine; one run each. Calls that were late because their own cell was out:

| | lists | grants | lists for each grant |
| --- | --- | --- | --- |
| Go, before | 441 | 138 | 3.2 |
| Go | 261 | 338 | 0.8 |
| Go, with its lists on workers | 132 | 163 | 0.8 |
| TypeScript | 185 | 235 | 0.8 |
| the samples | 132 | 141 | 0.9 |

The machine was busier for the later runs, and in the second Go's lists [held up the turns](late-lists.md#a-quicker-list-came-back-into-the-turn), so only the ratio says much.
