# Two different calls under one ID both take effect across a cut

**This rests on an assumption:** a request ID belongs to one call of one caller, if the function has local keys. Found by a review (by a model) of the promises, which stated it with no test.

**How it shows.** The owner saves a put of one key. A cut-off site answers `local` to a put of another key, under the same ID. When the cut heals the group has both, and neither caller gets 409.

**Why no rule prevents it.** The site sees just what it would if the other call had never been made, and must then take the put. The owner, likewise, must save its own. So both are answered, and others may read both, before any node can know. To drop the site's write in the merge would lose one that was answered, and its whole sheet with it: any player who had seen another's ID could do that to a site.

The clients make a random UUIDv7 for each call, so it takes a program that gives its own IDs, and gives one twice.

**Test.** `TestTwoCallsUnderOneIDAreNotBothAppliedAcrossACut` is expected to fail.
