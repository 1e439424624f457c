# Deleted keys with a lifetime stayed on disk, uncounted

**Found by** an independent tester (a model), working on limits.

**How it showed.** A function put a 500 kB key with a lifetime and deleted it, 260 times. The group counted 0.5 MB and held 130 MB. When the ends came, a 256 MiB edge peaked at 820 MiB.

**Cause.** The index of ends copies each key, and an entry stayed until its time came, whatever became of the key. Cancelled timers left theirs too. The sweep then took 256 entries into one write, whatever their size.

**Fix.** The index is exact: a write that changes a key's end, or a timer's time, takes the old entry out. So the index is never larger than the keys that it names. The sweep takes about 1 MiB of entries a write, and still drops those that earlier releases left behind.

Counting the index in a group's size was rejected, since groups that work today would get 422. So was keeping the old entry for a renewed key: a later delete can't find it.

**Tests.** `TestTheIndexHasOneEntryForEachKeyThatEndsAndEachTimer` and `TestASweepOfLargeKeysTakesSeveralWrites`.

**Cost.** Renewing a key, as presence does at every update, is three changes where it was one. In the game's mix a call reads the store 2.6 times, where its budget was 2.1.
