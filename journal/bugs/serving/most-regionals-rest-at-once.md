# Most regionals rest at once

**Found** at the [full size](../../decisions/measuring/last-rungs.md#the-full-size). Three minutes into seeding, the last word in the logs of 31 of the 40 regionals was that they were under pressure. Many of those machines were 70 to 85% idle.
The load took 300 s, at hardly more births a second than 13 regionals had borne in a metro.

**Cause,** by reading. [A regional rests](../../decisions/overload/a-regional-behind.md) if its work waits three times as long as the median regional's, and we took it that under half could do so.
But one that rests has no queue. It keeps the median low, while its shards and its relaying go to the others, which then rest in their turn.

**Fix.** A regional that is under pressure counts in that median as one that is down does: as the slowest. The bar then rises with each that rests, and none begins to once half do.

**Test.** `TestUnderHalfOfTheRegionalsRestAtOnce`, in which all 40 rested before. The fix has not been played on many machines.
