# A takeover and a crash left a backstop behind

**Fixed. Found by** an independent tester (a model), working on the fixes to restores and disks.

**How it showed.** A backstop's regional is down during a write. Four seconds later a read has another voter take the group over, and that voter is killed at once. When all were back, 4 of 30 backstops lacked the write.

**Cause.** The old owner dropped its debt once another node had written, since that one stores its own. But the new owner stores a debt lazily. The simulator showed it only once the old owner was made to hear of the takeover before the crash.

**Fix.** The old owner keeps a debt to a backstop, and when that is back it touches the group. Whoever then owns it feeds the backstop, or stores a debt.

**Not chosen.** Storing a debt to each replica that is behind with a takeover's first write. Every takeover would pay for that.

**Cost.** When a regional is back, each group that has changed its owner since the regional missed a write gets one touch, at the pace of a return.

**Test.** The story "a backstop misses a write, and the next owner crashes as soon as it has taken over", with its mutant.
