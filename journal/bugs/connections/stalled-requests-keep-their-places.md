# One player's stalled requests took all of a node's connections

**Found by** a developer (a model), looking for more of [stalled bodies](stalled-bodies-block-all-calls.md).

**How it showed.** In a test, one player sent 2,800 requests and withheld their bodies. Another player's connection was reset. Thirty refused ones with long heads kept 18 MiB that no budget counted.

**Cause.** A good token took a connection off the list of those that make room. A body of one byte then cost one byte, and a refused or ignored body nothing, though net/http waited 30 s for it.

**Fix.** A player's request pays for its connection from the moment that its token is accepted. When nothing pays any more, the connection makes room again, and a long head is dropped.

**Test.** `TestOnePlayersStalledRequestsLeavePlacesForOthers`, `TestARefusedRequestKeepsNoHeadWhileItsBodyIsAwaited`.

**Cost.** A player whose share is full gets 429 for `/v1/entries` too.
