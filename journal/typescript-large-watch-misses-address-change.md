# Large messages, or many, hide a change of address

**Found by** an independent tester (a model), working on the clients. It is open for large messages.

**How it showed.** A TypeScript client with a watch of 1 MB would have waited a minute on a dead socket. So would either client with a call that large. A Go client that sent over 16 KB a second waited 50 s, however small its calls.

**Cause.** A silent socket is [excused for as long as a poor link needs](typescript-long-call-never-completes.md) for what it carries. That counted what was sent after the ping, so the excuse grew faster than time passed. And while it lasted, no other socket was asked.

**Tried, and undone.** Only what was sent before the ping counted. While that excused a socket the others were pinged, and a dead one ended the excuse. In TypeScript a watch was given twice the time that its first result had taken, byte for byte.
That cured the bug, but on a choked link a sound standby looks dead too. [Go's uploads failed](go-uploads-fail-on-slow-link.md), and [a TypeScript watch froze](typescript-watch-freezes-when-link-slows.md), which is worse: a slow link lasts.

**Fix, for a stream.** In Go, small records behind the ping now add to the excuse only as many bytes as were unanswered ahead of it. A ping also ends its message, since the entry reads only whole ones. A large record counts as before. What was sent in the 0.4 s before the ping still counts, so at 60 KB a second the wait is about 2 s, and longer for a heavier stream.

**Open.** Behind a large message, nothing that the client sees tells a dead socket from a choked one. The entry would have to report how much of a message has arrived, and send long results in pieces, which changes the protocol.

**Test.** `TestAStreamOfCallsHidesNoChangeOfAddress` and `TestAPongMayWaitForABacklogOfSmallCallsButNotForAStreamBehindIt`. `TestALargeCallHidesNoChangeOfAddressFromTheStandby`, and "a change of address" in TypeScript, are expected to fail.
