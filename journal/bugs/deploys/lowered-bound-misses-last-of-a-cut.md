# A lower bound was deployed as a cut ended for all but one copy

**Found by** a developer (a model), reading the code. It was shown in the simulator only.

**How it showed.** A copy, its owner and their quorum were cut off for longer than the old bound after the notice. All but the copy came back, and the deploy passed at once. The copy had a proof from a second before.

**Cause.** With one node silent, the old bound was counted from the notice. But that node gets proofs until the last of the others has heard.

**Fix.** It counts from that last answer. The root keeps the time, as an ordinary setting.

**What we got wrong.** We first kept it in the node's memory. A repeat through another regional then began the wait again.

**Test.** The story "a bound is lowered just as a cut-off owner and its quorum return, without their copy", which failed without the fix.

**Cost.** One more write to the root for such a deploy.
