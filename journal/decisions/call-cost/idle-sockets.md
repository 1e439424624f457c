# No goroutine for a client's connection

**Problem.** A player's socket with TLS cost an edge 37 KB, so sockets filled a 2 GB box before groups or CPU did. And a call still woke a second
thread whenever Go's poller found a client ready beside the loop's bell. I had kept the goroutines because their readers blocked, on tokens and on the catalog.

## Options

| way | verdict |
| --- | --- |
| Run each reader as a coroutine of the loop, as peers' are | A rough patch did this, for the admin's token alone. It saves the wake-up, but a coroutine keeps its stack and buffers |
| Keep the goroutine, and pool its buffers | Stacks were 8 KB and more of each socket, and the wake-up stays. Not built |
| Parse what has come, and keep nothing between two messages | Chosen |

One edge-triggered epoll holds all clients, and the loop watches it as it does a peer. `crypto/tls` needs no goroutine: it passes on a temporary error from
the connection below and can be read again later. The WebSocket library can't, so it now only answers the handshake, and `api/frame` has the framing in 120 lines.

Whatever may block is handed back as a closure, and the connection goes on in a goroutine until it has run dry: a new token, a pipelined request, a ping of the
protocol's own, and more than 4 KiB at once. A plain HTTP request that isn't whole within a second goes back to `net/http`, whose limits then apply.

If one poll finds more than 16 connections, the loop is behind, and shares them among the node's other cores. So it does with a turn's answers.
That needs no estimate of load: batches grow by themselves when the loop is slow.

A detached socket used to drain its backlog with a blocking write. That is fine for ten peers, but 10,000 slow clients would each have taken a thread.
To put such a socket back in Go's poller takes a second descriptor, which a node may not have. It now tries again after a quarter of the time that it has been stuck.

## What it gave

A shared 32-core virtual machine, at a load of 40 to 95. Compare only within a row.

| this change alone | before | after |
| --- | --- | --- |
| KB for a socket with TLS, resident just after 10,000 logins (`experiments/socket-memory`) | 36.6 | 15.2 |
| the same, 8 s later; live heap and stacks | 26.6; 21.9 | 10.3; 8.9 |
| µs of CPU a call at 500 calls/s an edge, with a socket for each player (one round) | 835 | 697 |
| wake-ups a call there | 5.5 | 3.6 |

The next rows also hold other changes to the node, which were made meanwhile. All but the first figure before are of da3cb78.

| saturated, thousand calls/s answered | before | after |
| --- | --- | --- |
| an edge on one core, with 3,000 sockets; a skeleton that does the least possible gave 30, 25 and 27 | 10.5, 10.8, 11.5 | 13.0, 12.6, 11.0 |
| on three cores, with its six peers on one | 19.0, 12.8, 17.2 | 17.3, 12.7, 17.8 |
| `tagalong bench counter/uniform/http --groups 10000` | 37.0, 34.5, 33.7, 40.8 | 45.8, 36.5, 37.3, 43.3 |

In three of the six runs after, with sockets, the node took the closed loop for overload and refused 8 to 16% of the calls, which cost CPU too.
So the peak is about a tenth higher on one core and over HTTP, and no higher on three.

The goals were 20,000 calls/s on one core and 65,000 on four, and this can't reach them. Of a saturated edge's 76 µs a call, writing answers is 17 and reading calls 9, and both now run beside
the loop. But the loop keeps 38, nearly all of it the node's own work, which caps it at 26,000. The rest takes more than one loop.

Over HTTP the adapter's own code is about 8% of a saturated cluster's CPU, and the kernel's reads and writes for it 18%. I saw no large item left in it.

## What it costs

- A loop that is stuck reads no ping, and refuses no call. Before, the socket's goroutine did both.
- A call may lie in the kernel during a turn. So the kernel stamps its arrival, and its wait counts from there.
- macOS has no such poller here. A goroutine for each connection waits in its place, and the same code reads. The tests run both ways on Linux.

## Wrong guesses

- That a socket could close as soon as its Close frame was written. A client that wrote once more met a reset, so it now closes by halves.
- That to flush after each message was harmless. On the loop, one read of 4 KiB could hold 450 pings, and each cost a system call.
