# A watch with no room ran again every 10 ms

**Found by** a review of the code (by a model).

**How it showed.** While a result found no room, its read ran up to 100 times a second. No release had it.

**Cause.** Only a new read showed whether there was room.

**Fix.** The watch remembers the size, and reads again once that would fit, or after a second. A backoff was rejected, since it would slow each wave of a large audience.

**Test.** `TestAWatchThatFindsNoRoomSeldomReadsAgain`.

**Cost.** A result that has shrunk meanwhile may come a second late.
