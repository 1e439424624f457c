# Timers with large arguments that fell due together took a node past its memory

**Found by** an independent tester (a model), working on limits.

**How it showed.** 500 groups at a 256 MiB edge each set a timer with an argument of 1 MiB, all for one moment. The edge peaked at 630 MiB, and so did the other edge. All ran once.

**Cause.** The workers' queue is bounded by count. A caller's argument is charged at its entry, and letters are bounded at their sender, but nothing counted a timer's.
A heap profile showed 501 of 519 MiB in arguments that waited for a worker.

**Fix.** A timer with an argument of over 16 KiB that needs a worker waits in line without the argument, and reads it again once there is room. The room is a sixty-fourth of the spare memory, and at least 4 MiB.
Smaller timers, and those that finish within the turn, go as before. The edges now peak no higher than while the timers were being set.

The first version let a timer wait without end, and its group's writes with it. The second gave way after 5 s, but had one line for all functions, so one function's timers held up another's writes for that long.
A timer that waits now holds up no write, and is tried again at each wake. The last quarter of the room is for functions that have none of it.
The first test counted its own set-up as timers that had run, and so passed without that limit.

**Test.** `TestLargeTimersThatFallDueTogetherTakeTurns`. It fails without the bound on bytes. `TestOneFunctionsLargeTimersLeaveRoomForAnothers`.

**Cost.** A large argument is read once more.
Arguments of up to 16 KiB are still bounded only by the queue: 16 MiB for a function, and about 64 MiB in all.
