# WebSockets with no token took a node past its memory

**Found by** an independent tester (a model), working on limits.

**How it showed.** 4,000 sockets each sent the first 65,000 bytes of a message, and no token. A 256 MiB node peaked at 307 MiB.

**Cause.** Messages under 64 KiB were counted nowhere.

**Fix.** All that a socket buffers past 4 KiB is counted: unread bytes, fragments, a refused token and observed names. Until it has a token that goes to the strangers' budget, and so do its unread answers. With no room it is closed.

**Test.** `TestSocketsWithNoTokenShareOneSmallBudget`.

**Cost.** While strangers fill that budget, a first message of over 4 KiB that arrives in pieces ends its socket.
