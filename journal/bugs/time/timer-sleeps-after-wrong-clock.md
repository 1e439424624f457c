# A timer or a retry slept after a clock that was ahead

**Found by** the simulator (seed 8205310 at the time), and stated in the guarantees since.

**How it showed.** A repeating timer that fired while the clocks were three hours ahead next fired three hours after they were put right. A failed message's retry could sleep likewise.

**Cause.** The next time was planned from the wrong clock, and nothing looked at it again. Retries were planned anew only by an owner that had itself seen its clock go back.

**Fix.** A group's header has the latest time from which work was planned. If that is ahead of the clock the group is due, at any seat. Its owner then takes repeating timers back by whole periods, and plans the retries anew. The ticks that a timer was told of too early are taken off later skipped ones, so a clock that goes back and then forward counts none twice.

Idle groups are found by a search of the node's seats, when its clock is behind the latest time that it has stored. That covers a reboot too.

**Test.** The story "a timer repeats while the clocks are ahead, and after they are put right", with and without a restart of all nodes, and its mutant. The simulator's own function no longer ends a timer that fires while the clock is ahead.

A timer that rings once keeps its time. To move it would make it ring early if it is the new clock that is wrong, and the node can't tell which is.

**Cost.** One search of a node's seats when its clock goes back.
