# A reader went back to a value that it had seen replaced

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Ann's put ran at one site, and its answer was lost. At a second, Bob put the same key and Ann repeated hers. A reader there saw `bob`, `ann`, `bob`.

**Cause.** A site shows its pending writes in its own order. But Ann's other run committed first, so this one was skipped, and Bob's put ended on top. It makes no difference which of the two runs is the first attempt.

**Fix.** A write with a caller's ID doesn't overwrite a key that its site has a pending write of. It waits until the copy shows those. By then the copy has the other run's record if that came earlier, and otherwise the order that the site shows is the real one.
If the key has been written again meanwhile, the write goes to the owner.

A first attempt that is marked fresh need not wait for the writes that its session or its order names, since each repeat must follow those too. So a player who keeps putting their own key never waits.

**One case remains, and has no fix:** a site that is cut off from the owner, or has waited 2 s. Let a reader at the first site see `ann`, and then Bob's put. The cut-off site must take Ann's call, and can't tell that it has run elsewhere, so its reader sees `bob` and then `ann`. Either final value sends one of them back. Applying her put again only changes the victim, and applies it twice.

**Test.** The simulator's stories "a put is repeated at a site that has another pending", "a repeat overtakes a first attempt whose site has another put pending" and "a client overwrites its own pending puts…". `TestNoReaderGoesBackBesideAPutThatIsRepeatedAtACutOffSite` is expected to fail.

**What we got wrong.** Sending repeats to the owner isn't enough: the owner's run may commit before the first site's earlier writes, and send that site's readers back. Nor is it enough to have a repeat gather every site's writes, as the first attempt may still be on its way to one.
At first we let every fresh attempt through, in the belief that otherwise every overwrite would have to wait. Only those of other clients' writes must.

The simulator marks each write in one shared key, which made rivals of all writes: 100 took 413 syncs. It now has its nodes overlook that key in first attempts, so that its sites hold as many pending writes as before. Its district had every player update one presence key, with no session, and 59% of those calls were then late beside a stalling node. Each player now has a key, as in the game.

**Cost.** A put or delete takes a round trip or two to the owner if another client wrote that key at its site in the last half second or so, or any client did and its ID isn't marked fresh. So a key that all players put at once is served at the owner's pace. As a cut begins such a write may wait for up to 2 s.
