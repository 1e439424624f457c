# Wrong clocks on most regionals removed keys for good

**Found by** the project's own earlier work, which [stated it](wrong-clocks.md).

**How it showed.** Two of three regionals go three hours ahead. Every node follows their median, and removes the keys that would end in those hours.

**Cause.** Removal can't be undone, and went by the majority alone.

**Fix.** In part. While some clock that a node hears is over 10 s behind its corrected time, the keys whose ends lie between the two are hidden but stay on the disk, for no longer than they still had to live, or a day. They are looked at again every 10 s at least, and are back once the time is put right.

The first try spared keys after any jump against the monotonic clock. Nine seeds of 1,000 then failed: a slow clock that is put right jumps in just the same way, and its keys lingered. So does a machine that has slept. Only another clock's dissent is evidence. The looks first came at doubling intervals with no end, and a later seed had a key linger for 48 s after a dispute.

**Test.** The story "most regionals' clocks jump past a key's end, and are put right", with and without their restart, and its mutant.

**Still open.** If every clock jumps, a node sees what it would after a power cut of that length, when it must remove the keys; no rule can serve both. A key that is written during the fault is overwritten as if absent, and one whose end the wrong clock reaches later goes early. Timers ring early too. To refuse all that while one clock dissents would let a single slow clock stop the cluster. `TestAKeyOutlivesAJumpOfEveryClock` is expected to fail.

**Cost.** A key that calls have seen as ended is back after such a fault. Spared keys count in their group's size, and cost it a write every 10 s.
