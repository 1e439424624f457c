# Large calls over WebSockets took a node past its memory

**Found by** an independent tester (a model), working on limits.

**How it showed.** 400 players each sent one call of 1 MB. A 256 MiB node peaked at 536 MiB.

**Cause.** A large message was counted by force, and refused only after its last byte.

**Fix.** Its room is taken as soon as a frame says its size, from a budget for unfinished messages and from the player's share. With no room the socket is closed with 1013 and the cause.

Holding the sender back was rejected: each waiting socket keeps a goroutine and a buffer, and its Pings go unanswered. Answering its calls with 429 would take a parser that works on a message as it passes.

**Test.** `TestLargeMessagesThatFindNoRoomEndTheirSockets`.

**Cost.** Such a client loses its socket, and sends its calls again on the next. About 93 MiB of uploads fit at once at 2 GiB.
