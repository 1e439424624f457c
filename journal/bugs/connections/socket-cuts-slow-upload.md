# A WebSocket was closed while it sent a large argument

**Found by** an independent tester (a model), working on stated limits.

**How it showed.** At 200 kbit/s, an argument of 1 MiB went through over HTTP in 42 s. A socket that sent it was closed after 30 s, with its other calls and watches.

**Cause.** A large message had 30 s, whatever its size.

**Fix.** It has 90 s, as a body of the largest size would. A first fix went by the size so far, and [missed messages in fragments](socket-cuts-slow-fragmented-upload.md).

**Test.** `TestALargeMessageHasAsLongAsABodyOfItsSize`.

**Cost.** A message that stalls holds its memory for up to 90 s, within its player's share. A socket that is slower still is closed with no cause given.
