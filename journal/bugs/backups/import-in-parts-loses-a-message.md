# An import in several parts erased a message that ran meanwhile

**Found** by a tester, on real processes: 9 of 12 tries, and none of 12 with a file of one part. The giver was debited, the receiver never had the gem, and the import got 200.

**Cause.** An import is refused if its group has sent or taken a message since the file was made. Each part was held against the counts in its own span of keys, as it was staged.
But calls and messages go on until the last part, and in a file with over 1 MiB of request records that comes well after the counts.

**Fix.** With the first part, the group stores a sum of its counts beside the import's progress. The last part is refused if that has changed.
The first idea was to hold the staged parts against the counts again. It would have refused every such import, since a part's receipts are taken out before it is staged.

**Test.** The story "a message arrives between the parts of an import", which fails under its mutant.
