# A causal session saw a key again after it had ended

**Found by** an independent tester (a model).

**How it showed.** One site's clock was 0.3 s ahead. A session found there that a key had ended, and then found it alive at the next site.

**Cause.** Each site judged ends by its own clock, and a token names a state but no time.

**Fix.** A site leaves a read to the owner if it meets a key that has ended by the site's clock but not by the time in its copy's header. The owner commits its time before it answers such a read, and the token names that commit. A site runs no call at an earlier time than its header's.

**Test.** The stories "a session sees a key end at a site whose clock is ahead" and "…at an owner whose clock is ahead".

**Cost.** Such a read takes a trip to the owner, whose answer brings the copy up to date. A site whose clock is ahead forwards them for as long as it leads. A [cut-off site](key-ended-at-cut-off-site-shows-again.md) puts its time in the token instead.

**What we got wrong.** At first the owner made its answer's token before it stored the time. The second story caught that.
