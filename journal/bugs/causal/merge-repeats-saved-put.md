# A merge reported a put again that the owner had run under the same ID

**Found by** an independent tester (a model), working on the fixes to cut-off sites.

**How it showed.** A put with a lifetime ran at a cut-off site, and its repeat at the owner 4 s later. The feed had two changes by that call.

**Cause.** [The two runs' ends may differ](../../decisions/time/dates-of-two-scales.md), and the merge applied the earlier one as the call's own write.

**Fix.** It is the platform's write, `$expire`, with no caller.

**Test.** `TestAMergeThatOnlyBringsAnEndForwardIsNoSecondCall`.

**Cost.** The group still takes a version for it.
