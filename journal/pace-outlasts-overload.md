# The pace outlasts a short overload by a few seconds

**Found by** a maintainer, with `TestNoOverloadSustainsItself -crushes 240`.

**How it shows.** On 4 seeds, 2 to 6% of calls still go unanswered in the third second after the load has fallen. The three that were traced had an edge stall during the spike.

**Cause.** In two of those, the pace begins from a rate that was measured while the node did little but refuse: 70 to 140 calls a second. It rises by a fifth at most for each sample, and a sample needs 24 calls.
Meanwhile it refuses, and each refusal keeps a client away for up to 1.5 s. In all three the last refusal came within 3 s of the spike's end.

**Open.** [Two other causes](pace-makes-its-own-overload.md) are fixed. This one needs another rule for the pace, and those have [failed before](overload.md#what-went-wrong-on-the-way).

**Test.** `TestTheHardestSpikesPassToo/pace-outlasts-overload`, expected to fail. Its plan failed on 12 seeds of 12.
