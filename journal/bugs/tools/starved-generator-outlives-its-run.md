# A starved generator outlives its run

**Found** at the [full size](../../decisions/measuring/last-rungs.md#the-full-size). One part, on a host that stole half of its time, was still making calls 110 s after the end, and did not stop at SIGINT. By then the first part had removed the run's token.

**Cause.** A lane made every call of its schedule, however late, and gave it a full 5 s from then. So with less CPU than the schedule needs, it fell behind without bound.
The phones' movement also made up every fix that it had missed, and took 43% of what CPU there was.
We had guessed that late calls cost more, through hedges and timers, and so keep a lane behind. With a thirteenth of a core a call cost about 90 µs, which is no more than usual, and the lane caught up within seconds once it had the core back.

**Fix.** A call that is 5 s overdue is counted as late and unanswered (`never_sent`), and so is one that is due when the run is interrupted. Counting is far cheaper than calling, so a lane stays within about 5 s.
Nothing leaves the air later than 5 s after the end, which final reads and the token's removal count on. An interruption closes the sockets at once. A phone that has missed fixes takes only the latest.

| a game of 25 s at 2,800 calls/s, on a core shared with 24 busy loops | stopped at | greatest lag | never sent |
| --- | --- | --- | --- |
| before | 53 s | 25.9 s | |
| after | 31 s | 5.4 s | 58% |

One of three parts was also frozen from second 20 of 30 until second 75. It stopped within a second of waking, and the check was clean.

**Not repeated:** the ignored SIGINT. Starved like that, either build ended within 3 s of one.

**Left.** A lane that gets its CPU back sends its backlog as fast as it can. After 20 s of lag the nodes refused 22,751 such calls. The backlog is now 5 s at most. Pacing it would make more calls late, and has not been tried.

**Tests.** `TestACallWhoseTimeIsUpIsCountedAndNotSent` and `TestNothingReachesAnEntryOnceTheLastCallsTimeIsUp`.
