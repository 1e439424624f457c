# An edge with time to spare went on refusing calls, while its host made them late

**Found** in a district on virtual machines that lost 15 to 20% of their time. The two busiest edges refused 0.5 to 0.6% of all calls as `overloaded`, in spells of about 7 s, on machines that were half idle.

**Cause.** A stall grows the queue and makes calls late, so the intake slows its pace, down to 40%. It gave that up if calls stayed mostly late, but never during an overload. The pace's own refusals then kept the node pressed, and the queue that it held back was fresh proof.
On a starved host calls are late at any pace. In a test of the queue alone, one bad 0.6 s had it refuse half of its calls for as long as 60% were late, with a third of its time to spare.
We did not trace the real spells, so some of them may have been true overloads.

**Fix.** Three samples in a row at the slowest pace, each over a quarter late, now end the pace in an overload too. It stays off for 0.6 s, so that only a queue which grows by itself brings it back. The same test refuses 1,200 calls, all in the first spell, where it refused 8,700 in 9 s.
In `BenchmarkOverload` the calls in time at two and five times the capacity are the same.

**Tried and left out:** judging "a second of work" by the rate before the pace began. It saved no refusals, and cost a quarter of the calls in time in an overload's first 2 s on a shared processor.

**Test.** `TestLatenessKeepsNoOverloadGoing` in `internal/node/intake`.
