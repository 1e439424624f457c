# A step of the date ended a backup's hold on message counts

**Found by** a model that read the journal for known gaps.

**How it showed.** In the simulator, the date stepped an hour ahead during a backup, and a group forgot all 70 of its senders. The backup compares those counts, so a restored message could be lost or doubled.

**Cause.** The time until which counts are kept was a date.

**Fix.** Each node also keeps them for five minutes of its monotonic clock after it learns of a renewal.

**Test.** The story "the date steps ahead during a backup".

**Cost.** In a cluster that has ever been backed up, a node forgets no count in its first five minutes.
