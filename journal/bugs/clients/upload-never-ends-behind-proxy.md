# A slow upload never ended behind a proxy that holds messages

**Found by** an independent tester (a model), working on the clients. No release had it.

**How it showed.** Behind a proxy that passes on only whole WebSocket messages, a write of 600 KB at 64 KB/s failed at its time limit in every client, and took up to 14 other writes with it. The clients of 303564ee took 12 s.

**Cause.** Clients [bear 4 s of silence at most](typescript-large-watch-misses-address-change.md), since the entry reports an upload's progress. This entry saw none. It answered on a new socket, so each try was dropped as dead.

**Options.** One run of each, with two entries and 20 overlapping writes, in Go, TypeScript, .NET and Mono:

| after a socket is dropped during an upload | the writes | sent |
| --- | --- | --- |
| Nothing changes | Failed after 60 s | 4.4 to 5.1 MB |
| New sockets bear twice as long | Failed after 60 s | 4.7 to 4.8 MB |
| Sockets that have spoken since bear a second for each 16 KB | 26 s, and 30 s in Go | 1.8 MB |

I expected doubling to do, and it passed with one entry. But what a dropped socket has buffered still crosses the link, and slows the next try, so each step costs a whole upload.

**Fix.** The last option. A socket that hasn't spoken since keeps the 4 s, because a change of address kills the standby too. The bound returns when a long upload is answered with no other open on its socket, or when two Progress records come in a row.
One would not do: it also comes when the proxy lets a smaller message go, ahead of the long one. With a change of address during the same writes and no proxy, they take 22 to 25 s, against 18 to 25 s before.

**Cost.** Behind such a proxy each long upload is dropped once. A second change of address is found as late as at 303564ee if it comes before the bound has returned, beside a long upload.

**Test.** The conformance suite's "a slow upload passes a proxy that holds messages", and `TestOnlySteadyProgressBringsBackTheBoundOnSilence` in Go.
