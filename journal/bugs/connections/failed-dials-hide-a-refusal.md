# A node's failed dials hid the cause of its refusals

**Found** by `TestANodeThatMissedAnAcceptedLossIsRefusedUntilItIsEmpty`, once, under the race detector. For a minute neither r1 nor e1 logged why they could not connect. Each said only "remote error: tls: internal error".

**Cause.** Only the end that is dialled knows the cause. Its complaint shared one limit, of a line in 10 s, with those about its own failed dials, and both come round every 10 s. The dial came 35 ms sooner each time.

**Fix.** Refusals have a limit of their own.

**Test.** The same one. It had also assumed that e1 dials r1, and now takes the line from whichever end was dialled.
