# One player's idle connections kept all others out

**Found by** writing a test that fills the pool of connections, which had none.

**How it showed.** One player made one call on each of 2,730 HTTP connections, and left them open. A 128 MiB node then closed every new connection, and would have for five minutes. The default limit on calls makes that take a minute, so a first test without a higher limit passed.

**Cause.** A connection that brings plain calls is taken from `net/http`, and so off the list whose longest idle makes room. Between calls it counted for nobody.

**Fix.** A player may have 64 such connections. Its others stay with `net/http`. They have a count of their own, and take none of the player's share of memory, because a proxy's connection outlasts the player whose call opened it.

**Test.** `TestOnePlayersIdleConnectionsLeavePlacesForOthers`. Two other pools got their tests too, which showed nothing wrong: `TestOnePlayersCallsInFlightLeaveRoomForOthers` and `TestOnePlayersWaitingCallsLeaveRoomAtTheOwner`.

**Cost.** Calls on a player's further connections take more CPU. None is refused.
