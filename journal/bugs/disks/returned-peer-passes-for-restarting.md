# A rollout stopped at an edge that had restarted just before its outage

**Found by** the developer who made the simulator's operator stricter. It had been free to end any rollout by `remove --dead`. Now it may do so only after a machine has crashed, [which has no other way out](../membership/machine-crash-beside-outage-stops-births.md).

**How it showed.** An edge restarted cleanly, and then went out. Within 40 s a regional was stopped cleanly and booted. Their groups stopped, and `status` advised giving up the edge.

**Cause.** A peer that has stopped cleanly counts as present for 40 s, so it gets no excuse. That held even once it was back.

**Fix.** A note from another of its runs ends that.

**Test.** The story "a rollout ends beside an edge that is out, with no disk given up".

**Cost.** None.
