# A step of the date close to a kill still stops groups

**Open. Found by** a reviewer (a model), as what the fix of [date-step-and-kill-stop-groups](date-step-and-kill-stop-groups.md) leaves.

**How it shows.** One voter is out. Another's date steps while it is stopped after a kill, or in the 6 s before that. Their groups stop until the first is back or removed.

**Cause.** A machine that has been put back with its memory looks the same, so the node drops its watermark.

**Not fixed.** Keeping the watermark could lose writes. No other way has been tried.

**Test.** `TestANodeKeepsItsVoteThroughAStepOfTheDateAfterItsKill` is expected to fail.
