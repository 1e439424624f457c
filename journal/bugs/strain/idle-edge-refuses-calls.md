# An edge with idle cores refuses calls for as long as its host is slow

**Found by** the developers, in [a metro on many machines](../../decisions/measuring/the-fall-at-100-edges.md). The full size had refused 1.4% of its calls, and a crowd 12% on half-idle edges.

**How it showed.** An edge with 1,800 calls a second refused 370 of them a second for 40 s. It used 0.87 of its four cores, on a machine that was a fifth idle and whose host stole 29%. Before and after, it took the same load on 0.6 cores.

**Cause.** A starved moment made the queue grow for 0.3 s, which brings short slices and the pace. Those are right where cores are full: each call then waits a whole turn at every step.
But here the time went into waking threads. A lane had a turn only every 1.7 ms, and a short slice starts about one call. So three lanes started 1,450 calls a second, the queue went on growing, and that proved the overload again and again.

**Fix.** While its queue grows, a node reads how full its own threads, its quota and its machine are. If all are under 70% busy it holds nothing back, and fills its turns. Stolen time doesn't count as busy, since fewer and fuller turns are what wins it back.
Such a node still refuses a queue that keeps growing, but only once a call has really waited for a second. The starved moment's rate used to foretell that.

**Not chosen.**
- Slices as long as the wait between turns. From inside, a wait for a full core looks the same, and there long slices had cost a third of the calls in time.
- Trying without the brake now and then. That [was taken out](../../decisions/overload/excess-at-one-edge.md), for a second or two of late calls at each try.
- No threads on a slow host. Switched every 4 s in one run, it changed nothing: 35.2 and 36.0% late on machines with over 15% stolen, and 11.8 and 11.5% on all.

**Result.** On the same 21 machines, 33,789 of 24.8 million calls were refused before, with 9% stolen, and 113 of 12.4 million after, with 11%. The share on time didn't rise.

**Test.** `TestANodeWithIdleCoresRefusesNothingForSlowHandOvers`, in which half of all calls were refused. `TestANodeWithIdleCoresStillRefusesWhatItCannotRun` keeps the refusals of a full lane.

**Cost.** A node whose one hub or lane is full, beside idle cores, now answers as many calls as it can, and more of them late.
