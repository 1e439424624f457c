# The pace outlasted a short overload by a few seconds

**Found by** a maintainer, with `TestNoOverloadSustainsItself -crushes 240`.

**How it shows.** On 4 seeds, 2 to 6% of calls still go unanswered in the third second after the load has fallen. The three that were traced had an edge stall during the spike.

**Cause.** In two of those, the pace begins from a rate that was measured while the node did little but refuse: 70 to 140 calls a second. It rises by a fifth at most for each sample, and a sample needs 24 calls.
Meanwhile it refuses, and each refusal keeps a client away for up to 1.5 s. In all three the last refusal came within 3 s of the spike's end.

**Fix.** The pace begins from, and falls from, the quickest rate that the queue has lately shown, if that is more than the sample's. [Two other causes](pace-makes-its-own-overload.md) had been fixed before.

| tried on plan 205 | seeds that failed |
| --- | --- |
| Doubling the pace after a sample with no late call | 7 of 8 |
| Beginning from no sample longer than 200 ms | 3 of 12 |
| Beginning from the quickest rate | none of 20, but plan 58 failed: a sample taken while refused callers stayed away cut the pace from 546 to 39 |
| Falling from it too | none of 20, and none of the 240 spikes |

**Test.** `TestTheHardestSpikesPassToo`. `TestOverloadIsShedAndPasses` is unchanged, and passes.

**Cost.** After a burst the pace may begin too high, for a few samples.

## Callers who come back

500 callers in a closed loop, joined by 500 more just as an overload's refusals ended, were taken for a new overload on 2 seeds of 40, and 13,000 calls were refused. Their queue grew for six intervals, which was the proof.
The proof is now nine (`TestCallersWhoReturnOverHalfASecondProveNoNewOverload`), so a real overload's queue grows 0.3 s longer each time that it is proved again.

On 2 seeds of 60 that scene still has 100 to 260 refusals. In the one that was traced the first overload's 5 s of refusals had yet to end, which is within the promise.
