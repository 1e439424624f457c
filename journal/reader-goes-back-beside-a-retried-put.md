# A reader went back to a value that it had seen replaced

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Ann's put ran at one site, and its answer was lost. At a second, Bob put the same key and Ann repeated hers. A reader there saw `bob`, `ann`, `bob`.

**Cause.** The second site showed its pending writes in its own order. But Ann's first run committed first, so her repeat was skipped, and Bob's put ended on top.

**Fix.** A write whose ID may have been used doesn't overwrite a key that its site has a pending write of. It waits until the copy shows those. By then the copy has the first run's record if that came earlier, and otherwise the order that the site shows is the real one.
If the key has been written again meanwhile, the write goes to the owner. This covers our clients' repeats, and every call with an ID that isn't marked fresh.

**Two cases remain.**

1. The second site is cut off, or has waited 2 s. No design avoids this one. Let a reader at the first site see `ann`, and then Bob's put. The second site must take Ann's repeat, and can't tell it from a first attempt, so its reader sees `bob` and then `ann`. Either final value sends one of them back. Applying her put again only changes the victim, and applies it twice.
2. The *first* attempt, marked fresh, overwrote a pending write, and the repeat commits before that does. To rule that out, every overwrite of a pending write would have to wait for the owner, which is what a causal group is there to avoid.

**Test.** The simulator's story "a put is repeated at a site that has another pending". `TestNoReaderGoesBackBesideAPutThatIsRepeatedAtACutOffSite` and `TestNoReaderGoesBackWhenARepeatOvertakesItsFirstAttempt` are expected to fail.

**What we got wrong.** Sending repeats to the owner isn't enough: the owner's run may commit before the first site's earlier writes, and send that site's readers back.

**Tried, and undone.** The second case goes away if a first attempt also waits for other clients' pending writes of its key. But that [stalled and locked out players who share a key](shared-key-locks-players-out-of-cut-off-site.md). A rule that makes only the repeat pay has yet to be found: having it gather every site's writes fails while the first attempt is still on its way to one.

**Cost.** A put or delete with an ID that isn't marked fresh takes a round trip or two to the owner, if its site wrote that key in the last half second or so. As a cut begins it may wait for up to 2 s.
