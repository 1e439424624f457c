# A group that always had a message on its way never ended

**Found by** a developer (a model), who noted it [with the life spans' other faults](../../decisions/messages-and-backups/life-spans-meet-other-features.md). It was shown in the simulator only.

**How it showed.** A timer sent a message every 10 ms, to a receiver that took longer. The group had a life span of 3 s, and was still there after 80 s.

**Cause.** A message puts the end off, and the next tick always came before the last message had gone.

**Fix.** An overdue group's repeating timers rest while it waits only for its messages, or for the root's word on its span.

**Test.** The simulator's story "a repeating timer always has a message on its way, beyond a life span", which failed without the fix.

**Cost.** If a deploy that the owner has missed has lengthened the span, those ticks are late. The next one is told how many were skipped.
