# Large messages, or many, hid a change of address

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A TypeScript client with a watch of 1 MB would have waited a minute on a dead socket. So would either client with a call that large. A Go client that sent over 16 KB a second waited 50 s, however small its calls.

**Cause.** A silent socket is [excused for as long as a poor link needs](typescript-long-call-never-completes.md) for what it carries. That counted what was sent after the ping, so the excuse grew faster than time passed. And while it lasted, no other socket was asked.

**Tried, and undone.** Only what was sent before the ping counted. While that excused a socket the others were pinged, and a dead one ended the excuse. In TypeScript a watch was given twice the time that its first result had taken, byte for byte.
That cured the bug, but on a choked link a sound standby looks dead too. [Go's uploads failed](go-uploads-fail-on-slow-link.md), and [a TypeScript watch froze](typescript-watch-freezes-when-link-slows.md), which is worse: a slow link lasts.

**Fix, for a stream.** In Go, small records behind the ping now add to the excuse only as many bytes as were unanswered ahead of it. A ping also ends its message, since the entry reads only whole ones. A large record counts as before. What was sent in the 0.4 s before the ping still counts, so at 60 KB a second the wait is about 2 s, and longer for a heavier stream.

**Fix, for large messages.** Nothing that a client saw told a dead socket from a choked one, so the entry now speaks. While a message arrives it sends Progress, at most every 100 ms. To a client that can't see
part of a message it sends long ones in pieces of 16 KiB, after a first of 4 KiB. A silence then needs to be borne only for a piece: 4 s at most. TypeScript's guesses at the length of a result are gone, and it tests a lone socket at once.
A client asks for both in its Auth, so older ones see no change.

I had planned pieces with acknowledgements in both directions. Uploads need none: the entry reads a stream anyway, and to join pieces it would need a second account of memory.

One run of each, with two entries, through the conformance suite's link, which shares its rate evenly among connections:

| case | Go, before | after | TypeScript, before | after |
| --- | --- | --- | --- | --- |
| A write of 1 MB after a change of address | 43 s | 4.8 s | 16 s | 8.9 s |
| The next result of a watch of 1 MB, after one | 0.7 s | 0.7 s | 68 s | 0.6 s |
| 12 writes of 50 KB at 20 KB/s | 36 s | 35 s | 33 s | 33 s |
| 100 writes of 3 KB at once, at 20 KB/s | 61 failed | none, in 30 s | 18 s | 18 and 25 s |
| Three results of 200 KB, after the link fell to 20 KB/s | 34 s | 34 s | 35 s | 35 s |
| A read of 100 KB at 8 KB/s | 25 s | 24 s | 34 s | 22 s |

Two things were wrong at first. Only the largest open argument excused silence, so a burst of small ones had sound sockets probed: 5 connections, and 2 once their sum counted.
And I took .NET's socket to give bytes as they come, but it waits to fill its buffer: 14 connections in the last case, and 4 with reads of 4 KiB.

**Test.** The conformance suite's "a change of address beside large messages" and "a slow link carries large messages"; `TestALargeCallHidesNoChangeOfAddressFromTheStandby` and "a change of address" in TypeScript, which were expected to fail;
`TestAStreamOfCallsHidesNoChangeOfAddress`, `TestAPongMayWaitForABacklogOfSmallCallsButNotForAStreamBehindIt`, and the entry's in `socket_pieces_test.go`.

**Cost.** One more write for each 16 KiB of a long answer to TypeScript or C#. A proxy that holds a WebSocket message until it is whole has an upload of over 4 s [dropped once and sent again](upload-never-ends-behind-proxy.md), and so does a node of an earlier release.
