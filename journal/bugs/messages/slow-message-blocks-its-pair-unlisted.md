# A message that passed the time limit was never counted as failed

**Found by** an independent tester (a model), working on functions.

**How it showed.** A handler scanned an empty prefix for ever, over thousands of deleted keys. Each run ended after 10 s and began again. Nothing was listed, and the payment behind it never ran.

**Cause.** The limit is reported as `overloaded`, which the owner took for its own trouble. With that mended the script still failed: the sender waits 5 s for an answer, and the repeat of a failed attempt was told only to try again, without the cause.

**Fix.** For a message, a timer or a migration the limit is a failure. The receiver keeps the start of a failure's cause with its record of the attempt, and gives it to a repeat. The script failed once more, since eight held attempts of 10 s each took two minutes: three such runs now make up the 30 s.

**Test.** The story "a timer and a message pass the limit on their time".

Deleted keys still cost no fuel: how many a scan passes depends on the node's disk, and fuel must be the same everywhere.

**Cost.** Up to 128 bytes for each sender whose last attempt failed.
