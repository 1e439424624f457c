# A key that is put at a cut-off site may outlive its lifetime by the time's lag

**Found by** a developer (a model), by reading what [the fix at other nodes](lag-stretches-local-lifetimes.md) left. A second reader (a model) showed it in the simulator.

**How it shows.** After a power cut of a minute, a cut-off site takes a put of 20 s, and the cut heals. The owner still shows the key after 40 s. That site had run through the power cut, or had booted since and doubted the time. A site that knows of the lag ends the key in time.

**Cause.** Such a site counts the lifetime from the put's ID, which a right clock has dated. A merge reads no clock, so the owner keeps that end, and compares it with a time that lags.

**To try.** The owner could lower an end to its own time plus the lifetime, if the sheet carried that. A site and its owner would then no longer lay a sheet alike. Nothing has been built.

**Test.** `TestAKeyThatIsPutInACutKeepsItsLengthWhileTheTimeLags` is expected to fail.
