# An honest crowd of watchers kept losing its sockets

**Found by** an independent tester (a model), trying to break the fixes to access.

**How it showed.** More players with nine small watches came than a small edge had room for. It closed 106 sockets in 35 s, and didn't settle. No release had it.

**Cause.** [Eviction](../../decisions/overload/budgets-cost-their-largest-holders.md) asked only that the holder have twice the newcomer's, which is 4 KiB at a first watch. The evicted came back as newcomers.

**Fix.** A token's holder is evicted only above 256 KiB.

**Test.** `TestOnlyAPlayerThatHoldsMuchIsEvicted`.

**Cost.** Players that each stay under that could fill a budget, until [watches were ended one by one](../security/crowd-keeps-watches-and-places.md).
