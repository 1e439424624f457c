# A remembered route follows the table

**Problem.** Outside outages, the largest named cause of the district's late calls was a *cold route*: 28 to 81 in 45 s. Nine in ten were calls to a team's group that had moved.
Its owner tells only the entries of its last 18 calls. Any other entry remembered the old route, and so never looked at its table of owners, which had heard of the move within a second. The detour took about 10 ms.

| option | verdict |
| --- | --- |
| Tell more entries | No: the owner doesn't know who has a route |
| Let routes expire | No: a team's entry calls about once a minute, so it would lose the voters that a failover needs |
| Always believe the table | No: it hears of no takeover, and may have lost a report. Each call would then go astray |
| **Believe the table once it has changed since the route was learnt** | Chosen. A route keeps what the table said then. Wrong news costs one detour, whose answer mends the route |

**Result.** `commute` on `far-16-dense-2ms`, 154,000 calls, with both builds at once on the same cores. Calls to teams' groups that went first to the wrong node fell from 574 to 211, and those that then had to be sent again from 283 to 54.
The machine was overloaded, so these are counts and not times. We have not traced the rest; takeovers, and moves of the last second, are in no table.
