# A cut-off site refused calls after a pause of a few seconds

**Found by** an independent tester (a model), checking [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md), which caused it.

**How it showed.** A cut-off site was paused for 9 s. Until the cut ended, it refused every call of a group with an ended key.

**Cause.** The cluster's time can drift from that of a node which is out of touch for 8 s. So a pause began a doubt, which only a peer could end. But a cut-off site drifts just as much while it runs, and then goes on.

**Fix.** A cut-off site disregards a doubt whose only cause is a pause of under a minute that its monotonic clock has run through. A step of the date, a longer pause and a peer's other time still stop it.

**Test.** The story "a cut-off site is paused for some seconds, while a key ends".

**Cost.** None.
