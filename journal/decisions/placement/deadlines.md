# A function's deadline, and the cluster's conditions

## The problem

Four parts took a call to have 18 ms: the planner, the pace of an overloaded entry, the choice to ask a spare voter, and the count of calls on time.
The planner also took each edge to be out 2% of the time. So a mailbox paid for five voters and for moves that nobody needed, and a slower radio went unheeded.

## Options

Only the chosen ones were built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who states a deadline | The function | A method or a call: a group has one place, so the shortest would decide anyway, and any player could claim it |
| The radio's time | The operator tells it | Measuring it: an edge behind a proxy sees the proxy, and a game's server is no radio |
| The outage share | The operator tells it | Counting verdicts: a busy host causes false ones, and the plan would answer them with more voters and so more load |
| Sparing | By the shortest deadline of any function | By each group's: a peer's lateness is judged once, for all groups |

The planner remembers the best layout for each entry, which saves nearly every search. It now keeps one for each deadline in use.

## Results

Ten players make two calls at home, two from 2 to 8 km, and two from 24 to 30 km (`go test ./internal/tools/sim/placement -v -run PlacementHeeds`).

| | voters at birth | moves for the short trip | for the long one |
| --- | --- | --- | --- |
| the defaults | 50 | 4 | 10 |
| a deadline of 200 ms | 30 | 0 | 0 |
| a deadline of 24 ms | 50 | 10 | 10 |
| a radio of 18 ms | 48 | 10 | 10 |
| no outages | 30 | 1 | 10 |

## Left

The conditions are one figure each for all metros, and a backup doesn't hold them. The clients' hedges, the distance that counts as turning up, and the point at which
a busy edge stops pacing its turns are still set for 30 ms. `replay` judges every call by 30 ms.
