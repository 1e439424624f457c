# A key that was put at a cut-off site outlived its lifetime by the time's lag

**Fixed. Found by** a developer (a model), by reading what [the fix at other nodes](lag-stretches-local-lifetimes.md) left. A second reader (a model) showed it in the simulator.

**How it showed.** After a power cut of a minute, a cut-off site takes a put of 20 s, and the cut heals. The owner still showed the key after 40 s. That site had run through the power cut, or had booted since and doubted the time.

**Cause.** Such a site counts the lifetime from the put's ID, which a right clock has dated. The owner kept that end, and compared it with a time that lags.

**Fix.** The site counts each lifetime down by its monotonic clock, and its offer says what is left. While the time lags, the owner ends a put no later than 2 s after that.

**Not chosen.** Taking the lag off the end: the ID may have been dated by the time that lags, and the key would end early.

**Cost.** Cluster version 9. Such a key lasts 2 s too long. A site that restarts counts from the whole lifetime again, so its keys may last longer by their age, but never by more than the lag.

**Test.** The first two stories in `clocks/sheets.go`, and a mutant.
