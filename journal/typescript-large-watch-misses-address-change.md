# Large messages, or many, hid a change of address

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A TypeScript client with a watch of 1 MB would have waited a minute on a dead socket. So would either client with a call that large. A Go client that sent over 16 KB a second waited 50 s, however small its calls.

**Cause.** A silent socket is [excused for as long as a poor link needs](typescript-long-call-never-completes.md) for what it carries. That counted what was sent after the ping, so the excuse grew faster than time passed. And while it lasted, no other socket was asked.

**Fix.** Only what was sent before the ping counts. While that excuses a socket, the others are pinged, and if one of them is dead, the excuse ends. In TypeScript, a watch is given twice the time that its first result took, byte for byte.

**Test.** `TestAStreamOfCallsHidesNoChangeOfAddress`, `TestALargeCallHidesNoChangeOfAddressFromTheStandby`, and "a change of address" in TypeScript.

At first a dead neighbour ended every excuse, and "a slow link carries a long result in the end" failed: on a choked link the standby can look dead each time. So TypeScript keeps the time that a drop has taught it, and Go ends a link's excuse once a minute at most.

**Cost.** A large call may be sent once more if the standby's socket alone has died. With one entry, a large argument still excuses a dead socket for a second for each 16 KB.
