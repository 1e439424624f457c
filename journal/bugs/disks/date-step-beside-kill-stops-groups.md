# A step of the date close to a kill still stops groups

**Open. Found by** a reviewer (a model), as what the fix of [date-step-and-kill-stop-groups](date-step-and-kill-stop-groups.md) leaves.

**How it shows.** One voter is out. Another's date steps while it is stopped after a kill, or in the 6 s before that. Their groups stop until the first is back or removed.

**Cause.** A machine that has been put back with its memory looks the same, so the node drops its watermark.

## No fix

The voters are O, A and B. B is cut off from the other two, and A has been killed.

| | run 1 | run 2 |
| --- | --- | --- |
| at first | A's machine is saved with its memory | A's machine is frozen |
| then | A starts, and commits a write with O | Nothing is called |
| then | O goes out. A's machine is put back, and its date is set | O goes out. A's machine goes on, and its date is set |
| last | A starts, and reaches B | A starts, and reaches B |

A has the same disk, watermark, uptime and date in both, and B has heard the same. Whatever lets A vote in run 2 loses the write in run 1, which is safe today. For a step just before the kill, save or freeze A while it runs, and kill it after the step.

Asking B for the time doesn't even set apart a date that is simply wrong. In run 1 let B be frozen for as long, with its date yet to be set. B's time then agrees with A's uptime, as it does when only A's date has stepped.

So the choice is between this stop and a wider [loss](machine-put-back-with-its-memory.md), and we keep the stop.

**Test.** `TestANodeKeepsItsVoteThroughAStepOfTheDateAfterItsKill` is expected to fail.
