# A write that was called off replaces its client's later, saved write

**Fixed. Found by** the model of sheets, and then shown on real nodes by an independent tester (a model).

**How it showed.** A server gave its session up, and a cut-off site called off its open write. It wrote the key again. A deploy made the method read its key, and the first attempt arrived, and won.

**Cause.** A site calls off a portable write with no fence, since its stamp keeps it in its place. Under the new code it wasn't portable, and the owner raised its stamp.

**Fix.** A server's ordered write is raised only if it asks to be, and such a write is never portable. Otherwise it gets `stale_id`, and its client calls again, as it did for portable writes. The promise has lost its exception.

**Test.** The story "a site calls a write off, and its attempt meets code that reads", with its mutant, and the model's scenes `turning-session` and `turning-twice`.

**What failed.** Noting the ID on the site's sheet, which may itself be dropped.

**Cost.** One more round trip when a later ID has written the key first. A call under the program's own ID, or one that was hedged, sees that `stale_id`.
