# A flush missed a change of address, in TypeScript and C#

**Found by** an independent tester (a model), working on the clients and connectors.

**How it showed.** A phone changed its address and flushed, with no call or watch open. The flush waited over 10 s on dead sockets.

**Cause.** Only calls and watches started the pings that find a dead socket.

**Fix.** A resend starts them too, and they go on while any socket owes an answer.

**Test.** The conformance story "a flush sounds a socket that leaves it waiting".

**Cost.** None while resends are answered.
