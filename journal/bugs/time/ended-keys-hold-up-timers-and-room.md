# Keys that had ended still filled their group

**Found by** an independent tester (a model), working on clients and functions.

**How it showed.** A second after 100,000 keys ended, a scan showed none, yet a write of 4 MiB got 422 for passing 8 MiB. The [late timer](timer-waits-behind-ended-keys.md) was part of the same find.

**Cause.** A group removes about 10,000 keys a second, and counts them until then.

**Fix.** A write that is too large while ended keys may make up the difference is tried again, and gets 429 if its time runs out. A causal site passes it to the owner. To take it at once would let a group's stored size pass the limit on which frames and archives rely, and to remove the keys with it could stall a turn for a second.

**Test.** The two stories "a write … needs the room of keys that have just ended", and their mutants.

**Cost.** Such a write runs more than once. A site that is cut off can remove no key, and still answers 422.
