# One gate for writes, five stages for calls, one table for keys

**Problem.** The packages were well layered, but every feature sat inside the call's path.
`Server.write` checked nothing, and forty places reached it, each of which had to remember slow writes, imports and deletes. `invoke` was a switch whose empty cases answered the call from inside their conditions.
What a kind of key meant was spread over five switches and four strings of letters. `route.Call` had 53 fields in one list. A lock for transactions would have had to be added to all of those.

**The gate.** `write` takes a `draft`, which only `gate.go` makes. Options:

| option | why not |
| --- | --- |
| `write` checks, and returns an error | It is too late by then: a call has run, and its caller must undo or queue it from forty places |
| Every place calls `begin`, and queues its call if there is no draft | A call is admitted before it runs. A second check after the run can never fail, so twelve places would get a branch that no test can reach |
| `begin` for work that nobody waits for; `admit`, then `admitted`, for calls | Chosen. `admitted` asserts what `admit` has checked |

Four purposes were enough: keys, the header alone, an import's installation, and the counts of a deleted group. The outbox and the feed now hand the owner a function, and get no draft of their own.
One behaviour changed: the outcome of a message that arrives while an import is being installed is not written among the half-replaced keys. The next wake asks again.

**The stages** are screen, bind, run, stage and commit. Each gives a verdict. The first draft had three: go on, wait and answered. No caller told the last two apart, so there are two.
A causal client's call has a trigger of its own, so a strict one enters no causal code. The check of the node's room now comes before a player is charged for new receivers, where it came after: a refused call costs no allowance.

**Keys.** `state/kinds.go` has every prefix, and a row for each kind that says how it is checked, imported and expired. A follower checks each key of each update, so the lookup is by the first byte, and then among at most ten prefixes.

**`route.Call`** is what is asked, an `Envelope`, an `Attempt`, and parts for causal calls, watches and messages. Pointers for the parts would have made a strict call smaller, but cost each causal one an allocation, and those are a third of the game. The bytes are the same, as the recorded messages show.
