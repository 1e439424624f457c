# A Go function ran out of fuel once it was built again

**Found by** an independent tester (a model), trying to break the fix of [decoded-json-is-not-freed](decoded-json-is-not-freed.md). No release has it.

**How it showed.** A call that decoded and encoded 40,000 small values passed as the fourth release had built it, and ran out of fuel after a new deploy.

**Cause.** That fix has the host read most texts twice, with allocations in between. We had measured up to 1.8 times the fuel, but on the smallest values it was four times. Part of it was [the pin](goroutines-get-each-others-json.md), which worked out the collector's trigger each time.

**Fix.** The unpinning does that only if the heap has grown, and a short list of holes goes on the stack. What remains doesn't count towards the call's limit: the fuel from a reading that asks for spares up to the next reading, and 800 for each conversion. The host can't trust a guest to spend that on allocating, so it waives at most twice the limit.

| 30,000 times, in millions of fuel | fourth release | before | now, with what is waived |
| --- | --- | --- | --- |
| decode `{}` into a pointer | 64 | 259 | 171 |
| decode six strings | 96 | 316 | 228 |
| decode and encode a number | 90 | 137 | 109 |
| decode and encode an item | 544 | 936 | 766 |

**Test.** `TestConversionsThatFittedTheFourthReleasesLimitStillDo` leaves each of these just the fuel of the first column.

**Cost.** A runaway call may hold a worker three times as long. The fuel that is reported stays higher than it was. Other programs than these four were not compared.

**Not chosen.** To undo that fix. With the fourth release, the same item decoded 30,000 times into `any` ran out of fuel, which it no longer does.
