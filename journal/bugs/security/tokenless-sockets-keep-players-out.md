# Sockets with no token kept players out

**Found by** writing a test that fills the pool of WebSockets, which had none.

**How it showed.** After 2,048 sockets that sent nothing, a 128 MiB node refused every new socket with 429, until those had used up their 10 s. One player could do the same, since a socket past its share is refused its welcome and stays open.

**Cause.** A socket took its place at the handshake, and left the list of idle connections there. Only a welcome charged it to anybody.

**Fix.** It stays on that list until it is welcomed. The list is shorter than the pool, and its oldest is closed to make room.

**Tests.** `TestSocketsWithNoTokenLeavePlacesForPlayers` and `TestOnePlayersSocketsLeavePlacesForOthers`.

**Cost.** A socket is closed if that many newer connections are idle before its token is accepted: about 450 at 128 MiB, and 14,000 at 2 GiB. Its client connects again.
