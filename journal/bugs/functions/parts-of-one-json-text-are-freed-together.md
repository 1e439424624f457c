# The parts of one decoded text are freed together

**Found by** a developer (a model), while fixing [decoded-json-is-not-freed](decoded-json-is-not-freed.md). It is open.

**How it shows.** A function decodes a list of 500 pointers, hangs 256 KiB on each in turn, and drops most. It runs out of memory, where Go's library would have freed them. Nothing is lost.

**Cause.** The host takes all of one conversion's new values of a type from one array.

**Fix to try.** Have the host ask for each block apart. That needs a new import, and an allocation in the guest for every pointer and slice, which could make [calls that work today run out of fuel](rebuilt-go-module-runs-out-of-fuel.md). Until then, clear a field that holds much before you drop its value.

**Test.** `TestThePartsOfOneTextAreFreedApart` is expected to fail.
