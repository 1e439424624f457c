# A budget that is short costs those who hold most

The API's budgets once kept their last quarter for small *requests*. A few players could take that too, with many small ones. Now every byte has a payer: a player, a credential, or one connection with no standing token.

**Ceilings.** A payer that would hold under 32 KiB may fill a budget. With each doubling of what it holds, its ceiling falls by a sixteenth, down to a half (`quota.Ceiling`). A server counts as four players, and stops at three quarters. An owner's pools of waiting calls use the same rule for players.

**Eviction.** If a payer that holds under 256 KiB meets its ceiling, the largest holder loses its fullest connection. That holder must have a quarter more, or twice as much among strangers. Unless it is a stranger, it must also have over 32 KiB (a server, 1 MiB), and for a second without a break. Its bytes count until they are really free, but up to a quarter of the budget is lent against them.

A call goes on after its connection closes, so a player's calls in flight are [taken back one by one](../../bugs/security/crowd-of-players-fills-room-for-calls.md). So are [its watches](../../bugs/security/crowd-keeps-watches-and-places.md). A server's calls and watches are never evicted, nor are an operator's requests: one player could otherwise end them at will.

A player's recent past counts towards its weight, so that equals take turns. A large enough crowd [can still fill a budget](../../bugs/security/crowd-of-small-holders-fills-a-node.md).

| option | against it |
| --- | --- |
| Let each take a part of what is free | Claims last, so what is free shrinks geometrically, and a few dozen players take it all at any size of node |
| Evict without the second's grace | A client that is reading a large answer at full speed would lose it |
| A fixed number of places for slow checks of tokens | Strangers would fill them, and players with a new key get 503. A check now ends with its connection, whose place is already bounded |
| Charge a body as it arrives | To send it costs an attacker little, and honest uploads could stop each other halfway |

**Cost.** A lock and a map in place of an atomic add, for each claim. A heavy client may lose a connection while a budget is short. One server's calls or watches may take three quarters of their budget, not all.

**Check.** `TestMischiefCostsOnlyItsMakers` plays seeded strangers and players on real sockets, with and without TLS. They stall, pad, hang up and stop reading at random steps. A modest player must be served meanwhile, the live heap must stay within the charges, and every byte, share and place must come back. It found one fault in this change: a socket that ended on a refused token left that refusal unwritten, and charged.
