# After a restore, a group that was two thirds full of local keys refused every new key

**Found by** an independent tester (a model), working on the fixes to cut-off sites.

**How it showed.** A group of 22,000 local keys and 5.5 MB counted 9.1 MB after a restore in place.

**Cause.** An import removes each key before it stores the archive's, and each removal left a tombstone that was [counted](tombstones-pass-group-limit.md).

**Fix.** Only a stamped delete and an expiry leave one that is counted.

**Test.** `TestAnImportsTombstonesTakeNoRoomAndAnExpirysDo`.
