# A handshake's answer raced the opening of its socket

**Problem.** A node built with `-race` reported a race while clients reset their connections right after their handshakes. The listener wrote its answer before it took the socket out of Go's poller. A write that fails is left to a goroutine, which then read the connection's descriptor while that was being replaced. It could have used descriptor 0. We saw no harm in an ordinary build.

**Fix.** The socket is opened first, and then answered. Answering before the connection is open, as net/http does, would also do, but that write can block, and here it would hold up every accept.

**Test.** `TestClientsMayResetRightAfterTheirHandshakes`, under `-race`.
