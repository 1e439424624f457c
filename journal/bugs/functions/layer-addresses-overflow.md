# A layer's addresses could overflow at a restart

**Found by** a review of the code (by a model).

**How it showed.** Not on a real node. It takes a store with layers of 128 MiB, both log files at twice their limit, and values of 16 to 19 KiB.

**Cause.** Each such value used up two of the 65,535 numbers for chunks, so they lasted for 512 MiB.

**Fix.** Only values of 32 KiB or more have a chunk to themselves, so the numbers last for a GiB.

**Test.** `TestAddressesLastForTheLargestLayer`.

**Cost.** Values of 16 to 32 KiB leave up to a third of a chunk unused.
