# Every edge read all its voters whenever a disk was replaced

**Found** by `TestOnlyItsFellowVotersSearchTheirVotersForALostDisk`: "an edge of another metro has read 201 voters".

**Cause.** The gate that retires a disk asks every node in reach whether it can do without it, and each answered by reading all its voters. That had been the price of `remove --dead` alone. Once joins passed the gate too, one wiped box cost a search at 1,200 edges.

**Fix.** An edge answers at once if its filter of fellow voters lacks that disk. The filter is whole only between searches, so during one the edge reads its voters as before. Regionals always do, since their shards name groups that they don't vote in.
