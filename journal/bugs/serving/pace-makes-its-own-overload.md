# The pace made an overload of its own, or stopped altogether

**Found by** a maintainer, who ran `TestNeitherAStallNorAClosedLoopIsOverload` and `TestNoOverloadSustainsItself` on other seeds than their own.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| 500 callers who each wait for an answer were refused, on 7 seeds of 124 | "A second of work" was judged by the last 100 ms alone. When the pace began, or a turn was long, 3 to 15 calls started in that time on a node that can start 250, and a queue of 270 passed for overload | It is judged by the quickest rate that the node has lately shown, which fades by an eighth each interval. 100 seeds of 100 pass | `TestOneSlowIntervalIsNoOverload` |
| After a spike, an entry started none of its clients' calls for up to 2 s | A sample in which calls ended and none started set the pace to zero, which the floor took for "no pace". With no starts, no later sample came | The floor holds whenever the pace is on | `TestThePaceIsNeverNothing` |

Both tests were seen to fail without their fix.

**On real processes.** `TestScenarios` once failed on a busy machine, with 46 calls refused at only 80 a second. With a whole cluster on one core beside 24 busy loops, the earlier build refused calls in one run of four,
and the fixed one in none of four. That is too few to prove the cause. Two of the fixed build's runs had timeouts instead, one of them for 47% of its calls, and those weren't traced.

**Cost.** If calls suddenly become dearer while a queue already stands, refusals begin later. `TestOverloadIsShedAndPasses` is unchanged, and passes.

Two more faults showed in 240 spikes, and have been fixed since: [a slow recovery](pace-outlasts-overload.md), and [refusals in doubt](refusal-in-doubt-without-fault.md).
