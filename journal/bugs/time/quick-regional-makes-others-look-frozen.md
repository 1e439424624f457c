# A regional that follows the clocks faster makes the others look frozen

**Found** by seed 3207. The clocks had been 8 s behind, and were put right. The time then stopped 1.6 s short of them, and went on at the gentle pace that is meant for the day after a freeze. No answer was wrong.

**Cause.** Each regional steps towards the clocks by itself, and their monotonic clocks run at different rates. One drew more than a second ahead of the others. A time that one node has kept and the clocks bear out is the sign of frozen regionals.

**Fix.** A regional follows the clocks only up to half a second beyond the time of most.

**Test.** That seed, which CI plays.
