# Decoding an empty map could crash a Go function

**Found by** a developer (a model), whose fix of [another bug](parts-of-one-json-text-are-freed-together.md) failed the comparison with native Go under a tiny heap.

**How it showed.** The call failed with "found pointer to free object". Nothing was stored.

**Cause.** The host gave the guest addresses for an empty map's keys and values. If earlier maps had used up the spares, those lay just past the end of their array, where the collector took them for pointers to the next object. That could happen before the other fix too, which only made it likelier.

**Fix.** An empty map's entries have no address, as an empty string has none. No module needs building again.

**Test.** `TestAnEmptyMapsHolePointsAtNoArray`.

**Cost.** None.
