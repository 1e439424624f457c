# A crowd that reconnects at once

**The problem.** An independent tester (a model) had 5,000 Go clients connect within a second to an edge with one core and an RSA-2048 certificate.
That is about 20 s of work, but after a minute fewer than 700 were in. Every connection began its handshake at once, on a goroutine of its own.
They queued for longer than a client's 5 s, so the edge signed for clients that had gone, and those dialled again.
Go reads the network only from an idle processor, or every 10 ms into the back of that same queue, so the node's loop waited too.

**The design.** One turnstile (`api/turnstile`) admits handshakes and closes.

- It has places for three quarters of the processors, and at least one. A place rests for 0.5 ms after 2 ms of work. Without that a process with one processor would never see a queue: each goroutine would find the place free.
- A handshake holds its place only while it computes, so a slow or silent client keeps nobody out.
- Work that has begun goes first, but for one pass in eight. Among new handshakes the newest go first, and one whose client has hung up is not signed. None waits for over 8 s.

**Figures.** The same crowd with 7,000 clients, in one run of each build. One client that was already connected wrote every 20 ms.

| | clients served | its median | its slowest | over 30 ms |
| --- | --- | --- | --- | --- |
| before | 144 in 60 s | 522 ms | 1,579 ms | 95% |
| after | all, in 32 s | 4 ms | 53 ms | 0.2% |

When 6,000 plain sockets closed at once at a node with one processor, the slowest other call took 52 ms before and 10 ms after.

**What gained nothing.** The signatures of new tokens went through the turnstile too. With 6,000 sent at once on open sockets, the slowest other call took 47 ms with it and 33 without on two processors,
and 170 and 110 on one. Presumably to start and park the goroutines costs too much by itself. It was taken out, so that crowd still makes a few calls late. Under TLS, handshakes pace the first tokens.

**Options that were not built.** A limit on handshakes under way, with their waits for the network, is simpler, but a few silent clients would fill it.
Oldest first would serve just those who are about to give up. Longer pauses in the clients would help only our own.

**A wrong guess.** The first version peeked at the socket for its end. But TLS reads a hello in parts, so the peek saw the rest of it, and the edge signed for all.
The test found that. It now asks the kernel whether the other end has closed.

**Cost.** By arithmetic, an idle node of two cores now spends at most 0.8 of a core on handshakes, where it could spend both.

**Tests.** `TestNoHandshakeIsSignedForAClientThatHasGone`, `TestClosesWaitAtTheTurnstileAndCallsDoNot`, `TestTheOrderOfAdmission`.
