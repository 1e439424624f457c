# Things that wait are visited when they are due

**The problem.** Ticks went through whole lists: pending calls, watched groups, held causal reads, copies. Those lists are longest when the cluster is slow, so a slow node had more to do in each tick, and calls waited for all of it.

**The design.** A `turn.Calendar` is a ring of 128 lists, one for each coming tick. A thing holds its own link, so booking and leaving allocate nothing and leave nothing stale.
A booking only ever moves forward, and each visit books the next. So whatever changes a thing need only ask for an early visit, and one function knows when it is next due.

A tick makes 32 visits itself, which is all of them on an ordinary node. The rest are one [chore](chores.md), which later ticks add to. Watches have calendars of their own, so no call times out or is repeated behind them.

| what waits | is visited |
| --- | --- |
| a pending call | at its probe, repeat or deadline. A client's call is also asked in each tick whether it must give up its place |
| a held read, at its entry | every 2 s, to follow its owner |
| a watched group | at the end of a window, for a rerun, and every 0.5 s for its voters and a deploy |
| a held causal read, at a site | every 0.5 s, or 0.1 s in a cut |

Copies have no calendar. Their review also counts them and looks for a drain, so it stays a round of all, but it is sliced and only one is under way.

**Not built.** A heap would order visits within a tick, which nothing needs. Lists of pending calls by peer would make every attempt dearer, for the sake of verdicts, which are rare.
