# The parts of one decoded text were freed together

**Found by** a developer (a model), while fixing [decoded-json-is-not-freed](decoded-json-is-not-freed.md).

**How it showed.** A function decoded a list of 500 pointers, hung 256 KiB on each in turn, and dropped most. It ran out of memory, where Go's library would have freed them. A short string likewise kept all the strings of its text.

**Cause.** The host took all of one conversion's new values of a type from one array, which is one object to the collector.

**Fix.** Each pointer and slice gets an allocation of its own, as in Go, if its type holds pointers. So do strings and numbers, once a call has had 4 MiB of shared arrays for them. That is now the most that a call keeps beyond what Go would.
The guest marks such shapes, and the host asks for their arrays in lots of one length. That needed no new import: an older node ignores the mark, and an older module has none. A function must be built again.

**Test.** `TestThePartsOfOneTextAreFreedApart`. `TestGoroutinesJSONIsTheStandardLibrarysUnderATinyHeap` now also runs with every string apart, which found [another bug](empty-map-misleads-collector.md).

**Cost.** By `BenchmarkGoStudio`, listing 200 items takes 6% more fuel, 200 letters 11% more, and those letters decoded into `any` 56% more. That is still a fifth of the library's.
Allocating [doesn't count](rebuilt-go-module-runs-out-of-fuel.md) towards a call's limit, up to twice that limit. But lists of tiny pointers, slices or `any` take up to 7.5 times the fourth release's fuel. So one call can now decode about 2 million of those, where that release managed 4 to 5 million. A call that decoded 3.3 million short strings, with 98% of its fuel, now runs out too.

**Not chosen.** To leave such texts to Go's library takes five to ten times the fuel again. To waive more would let a runaway call hold a worker eight times as long.
