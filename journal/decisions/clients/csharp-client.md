# The C# client

**The problem.** AR games are made in Unity, and it is the client that hides an edge's outage. One that is generated from OpenAPI waits a second at a paused edge.

**The shape** is [the TypeScript client's](typescript-client.md), whose rules had been paid for with some thirty bugs. That design needs one thread. The options were:

| design | |
| --- | --- |
| Run on the caller's context, which in Unity is the main thread | Not built. Each step would wait for a frame, 16 to 33 ms, and a hedge is due after 50. A console program has no such context |
| A thread for each client | Not built. Unity's web builds have none |
| A lock in every method, as in Go | Not built. Each `await` would have to take it again |
| **A loop that is a `SynchronizationContext`, run by whichever thread brings work** | The code reads as TypeScript's does, and .NET resumes no program's `await` inside it |

Posting to the loop never waits. Otherwise a cancellation, which posts, would deadlock with the loop's disposal of that registration, which waits for the callback.

.NET Standard 2.1 has no JSON library but `JsonReaderWriterFactory`, which shows JSON as XML without reflection. That does for the client's two HTTP requests. A program's values go through its own library.

## What went wrong
- **A kept write went again as a read.** I had set the flag for every call with a place, since an order overrides it. Keeping a write removes its order. The conformance suite's first run found it.
- **`Task.WhenAny` passes through the thread pool** if its tasks resume asynchronously. The test with one thread and a wound clock hung. The loop has its own `Either`.
- **A Pong may lie in a socket while the app sleeps,** and would then set the clock back. A time that comes more than 5 s after it was asked for is ignored.
- **`ClientWebSocket` on .NET follows redirects** unless it is given a handler that doesn't. The token would have gone along.

## A paused edge
`BenchmarkPausedEdge` pauses the edge that is four clients' entry and owns their groups, and times a write of each. Nine pauses, on three cores of a busy machine, in ms:

| client | median | range | behind TypeScript in the same pause |
| --- | --- | --- | --- |
| TypeScript | 43 | 38 to 47 | |
| Go | 43 | 40 to 50 | −7 to 4 |
| C# on .NET | 48 | 46 to 49 | 1 to 10 |
| C# on Mono | 50 | 41 to 52 | 0 to 11 |

The goal was 10 ms. C# meets that path for the first time in each run, so the rest may be its compiler; that was not tested.
At first I paused one cluster's edge again and again. The times rose from 52 ms to 2.3 s within ten pauses, for all clients alike, because nodes learn to wait for such a peer.
