# Retained values had no limit in bytes

**Found by** an independent tester (a model), checking the fixes for late writes.

**How it showed.** After 800 values of 500 KB had expired, a causal group's size was 24 bytes. Its move took 6 to 10 s, or 15 s with a site dead. Before values were retained, it took about 0.01 s.

**Cause.** The [retained values](../../decisions/bounded-and-causal/retained-values.md) stayed until every site had seen them go, or for 200,000 writes, and counted in no size.

**Fix.** A group retains 24 MiB at most, and a value of over 4 KiB only while it has under 8 MiB. It notes the latest end among those that it had no room for. A `local` write from before that end is [kept](../../decisions/bounded-and-causal/kept-writes.md) if it must run again, or if it puts a number and a number is missing. The newest values give way, since a cut-off site has seen only the oldest.

**Test.** `TestRetainedValuesHaveALimitInBytes` and `TestAPutIsKeptIfThereWasNoRoomForACounterThatItMayProlong`, and the story "a write must run again, after more has expired than its group retains".

**Cost.** Past the limit, those writes wait for an operator, and their sessions get `session_lost`. A counter that one of them prolonged [was lost](full-retention-loses-renewed-counter.md), so older counters now have a reserve.
