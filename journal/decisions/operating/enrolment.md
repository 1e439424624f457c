# A join token for each edge, good once

**The problem.** One token let in any edge under any name, and the steps left it in each box's `node.env`. So whoever took one box could come back under a new name after `revoke`, or take a neighbour's.

| option | against it |
| --- | --- |
| A hash for each edge in the signed record of credentials | The record is sent whole. By arithmetic it would pass 120 KB at 1,200 edges, sent to every node twice for each join |
| A signed token with the name and its present incarnation, and nothing stored | The incarnation rises only when a box registers. Until then any number could get certificates |
| A setting for each name, which a join swaps at the root (chosen) | Every node keeps some 150 bytes for each name, for good. Such a join needs the root, but no edge is needed to mend one |

A join writes its public key into the setting. So the same process may ask again when an answer is lost, and any other is refused. A process that dies before it has saved its certificate needs a new token.

The token has the form of the shared one, so the joiner is unchanged. It wins no early place in a seed's queue of handshakes, since the seed would have to try every name's hash: under a flood of strangers it waits with them.

Tokens don't expire, as boxes may wait for weeks to be installed. Rotating the shared token ends them all, which is the way out after an admin token has leaked.

**Test.** `TestAnEnrolledEdgeJoinsUnderItsNameOnce`.
