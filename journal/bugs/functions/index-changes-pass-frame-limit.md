# A write within all limits passed the limit of a frame

**Found by** an independent tester (a model), trying to break the fixes to memory and limits. No release had it.

**How it showed.** One call replaced eight keys of 1 MB that had lifetimes. Its step had 33.7 MB, so it was dropped, and the group was out for up to 36 s.

**Cause.** [The exact index](../serving/deleted-keys-pass-group-limit.md) adds the delete of each old entry, which is a fourth copy of the keys. With a result of 8 MiB, a write could pass the limit before that too.

**Fix.** A frame may have 48 MiB, which holds four copies of a full group and the largest result. Refusing such a write was rejected, since earlier releases took it. So was a digest in place of a long key, which changes what is stored.

**Test.** `TestTheLargestWriteFitsAFrame`.

**Cost.** None known.
