# A restarted site refused all reads of a group once a key ended

**Found by** an independent tester (a model), working on cut-off sites and the time.

**How it showed.** From the first end of a key until the cut healed, every read got 503.

**Cause.** A node that starts doubts the time until a peer answers, and refuses the calls of a group that may have work due.

**Fix.** An edge whose machine ran on takes the time that this has counted, if its clock agrees. Its cut-off sites go by that, until the date steps, a regional disagrees or it hears of a stop.

**Cost.** None. A regional's site, and one after a boot with `--trust-disk`, [still refuse such reads](booted-site-refuses-reads-once-a-key-ends.md): nothing has counted for the second.

**Test.** The stories "a cut-off site's process is down for a while" and "a site serves throughout a long cut".
