# Checks of tokens outlived their connections

**Found by** an independent tester (a model), working on access.

**How it showed.** Requests with a token of an unknown key hung up at once. A 256 MiB edge passed 384 MiB within 9 s.

**Cause.** The listener closed the oldest connections with no token, but their handlers went on waiting for the login keys.

**Fix.** Each connection has a context that ends when the node closes it. The waits for the keys, the root and the time end with that, so the places for such connections bound them too. A request's own context wouldn't do: it stays open while a body is unread.

**Test.** `TestTheCheckOfATokenEndsWithItsConnection`.

**Cost.** None known. The script's edge now peaks near 200 MiB.
