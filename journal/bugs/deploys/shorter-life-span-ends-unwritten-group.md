# After a deploy shortened a life span, a move or an expiry had the group deleted

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A life span went from a day to 2 s, and nobody wrote. Groups were deleted within seconds if they moved, if one of their keys expired, or if a read migrated them or asked for the time.

**Cause, fix and cost.** Those of [the same bug, as another tester found it](reads-apply-shorter-life-span.md). The check at a wake went by the present span too, so a key's expiry or a timer's wake was enough. It now asks the same function as the plan.

**Test.** The simulator's story "groups are read, migrated and moved under a shorter life span".
