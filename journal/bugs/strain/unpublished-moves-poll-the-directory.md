# Unpublished moves polled the directory with no backoff

**Found by** an independent reviewer (a model), in the simulator, and then shown on real nodes by a tester (a model) who worked on broken links.

**How it showed.** With two of three regionals paused, 600 moves made 2,262 requests a second, with no calls.

**Cause.** Every replica of such a group woke each 3 s, asked the directory at once, and touched the owner.

**Fix.** Audits and publications are [errands](../../decisions/overload/errands.md). A voter leaves an owner that is up 9 s more, asks by the relay, and sends no touch if the directory doesn't answer. Once its errand is stuck, its entry in the index of wakes is put off too.

**What went wrong first.** A roll call finds unlisted groups by their entries in that index, so it missed one that had been put off, and the name was born twice. A story caught that. Such a voter now keeps its entry, and the rule has a mutant.

**Not chosen.** To stop moves while many are unpublished: calls would be late for the directory's sake. So their old replicas stay until it is back.

**Test.** `TestAClusterCalmsThoughItsStrainsGoOn`, with the directory gone.
