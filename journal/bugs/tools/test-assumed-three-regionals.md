# A test took it for granted that a group is born on three regionals

**Found by** the full checks, on a fresh clone and a busy machine: "kv/wipe was moved to r2, and is on [r2 e1 r1]".

**Cause.** The test's set-up, `keepOnRegionals`, and not the product. A group that is born while a regional seems down gets an edge in its place, and on a busy machine
a regional may seem so for a moment. A move chooses only the owner, so it kept those seats. With r3 paused during the birth, the same message came at the first try.

**Fix.** The set-up makes each regional that lacks a seat the owner once. It still demands all three, and no test's checks changed.

**Test.** Every test that uses it. The case with the paused regional failed before the change, and passed after it.
