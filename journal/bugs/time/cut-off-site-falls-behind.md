# A key that a cut-off site sets ends early if the site's time has fallen behind

**Found by** the work on [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md), in the simulator.

**How it shows.** A site is frozen with all its clocks during a cut. A caller that brings no time then sets a key there, and is answered `local`. When the cut ends, the key's life is shorter by the freeze. By reading, so it is, by up to 10 s, if the cluster has followed its clocks ahead during the cut.

**Cause.** The site has no witness, and the write stores a date.

**Why it is open.** To refuse such writes would stop local writes with lifetimes at every cut-off site. The owner could run the write again at a later time if its site reports a leap. That has not been tried.

**Test.** `TestALocalKeyOutlivesItsSitesReturnFromAFreeze` is expected to fail.
