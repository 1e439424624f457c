# Decoded values kept each other alive

**Found by** an independent tester (a model), working on Go functions.

**How it showed.** A function decoded 500 small values in turn, hung 256 KiB of working data on each, and dropped it. It ran out of its 64 MiB. Built by hand, it ran.

**Cause.** The guest allocated spare values in arrays of up to 32 KiB, which many conversions shared. To the collector an array is one object, so one live element kept all that the dead ones pointed to.

**Fix.** A type that holds pointers gets exactly as many spares as one conversion needs, and the guest lets go of them afterwards. A function must be built again. [The parts of one text](parts-of-one-json-text-are-freed-together.md) still shared theirs.

**Test.** `TestWhatJSONAllocatesIsFreed`.

**Cost.** The host reads a text twice if it has pointers, maps or slices of strings: once to count, and once to store. By `BenchmarkGoStudio`, changing one item went from 41,000 fuel to 46,000, listing 200 from 1.4 million to 2.6, and 200 letters from 5.1 million to 7.1. That includes [the pin](goroutines-get-each-others-json.md). At first it made [some calls pass their limit](rebuilt-go-module-runs-out-of-fuel.md).
