# The way of a frame and of a client's call through a node, and its collections

**Problem.** `callcost` counts 34 allocations a call, and real nodes made about 90. Sockets, TLS and the API were a quarter of their CPU, and [collections make calls late](all-cores.md#collections).
The aim was half the allocations. **That was missed:** these changes gain about 2% of the CPU together, and the rest of this path is the kernel's or flat.

All runs are of `far-6-dense-2ms` with 13,000 players at 2,000 calls/s, half of them with their own sockets. Nodes and generator shared four cores of a busy machine.

## CPU

Shares of 20 s of `perf` during `commute`, one profile before and one after. Each row has its own functions, so it is that change's gain alone.

| change | % before | % after |
| --- | --- | --- |
| The listener answers a plain WebSocket handshake, with no goroutine of `net/http`'s. The kernel gives it a connection only once that has data | 3.0 | 2.0 |
| A detached socket keeps its bare descriptor, not an `os.File` and three closures (`eager`'s own code) | 1.8 | 1.4 |
| A socket keeps its player's allowance. The cache forgets by second chance, so a player who keeps calling still gets no fresh one | 0.48 | 0.13 |
| Recent approaches are in one table, not two maps | 0.31 | 0.12 |
| A socket's goroutine starts a turn only if it has posted work (growth of stacks) | 0.73 | 0.52 |
| A short message's length is written in place | 0.52 | 0.44 |
| Approaches and batches are queued with no allocation | 4 allocations a call fewer | too small to time |
| Peers' frames are read with no coroutine and no `bufio` | | no gain seen |

One edge in six is always out in this city, so it opens more sockets than a real one, about one for 13 calls. With TLS at the node the first row gains nothing.
The reader stayed because it replaces the coroutine, its lock and a mode of `eager`.

Between the two profiles allocations went from 91 to 83 a call, and bytes from 14.1 to 11.0 KB, with other changes to the store among the causes. What is left, a call:

| | allocations | bytes | why it stayed |
| --- | --- | --- | --- |
| frames | 3 | 1,400 | The node may keep any slice of one. Cut from a shared block, a kept key would hold the block, which no budget counts. It is 0.6% |
| calls and answers in `route` and `groups` | 6 | 2,000 | Queues, slow runs and closures hold a call past its answer. A wrong reuse would answer the wrong caller, to gain 0.5% |
| `crypto/tls`, for each look at the socket | 6 | 180 | Only a record layer of our own would avoid it |
| routes' seats, names and tokens | 15 | 700 | They are tiny, and about 0.5% together |

A read of a peer's socket sends a bare acknowledgement after two small segments, which is 1%. Peeking would avoid it, but needs a second system call and an edge-triggered poll. It was not tried.

## Collections

A build logged each call that took over 18 ms at its entry, and each making of huge pages, beside `gctrace`. A call *met* a collection if it was under way within 20 ms of one on any node. Two pairs of `steady`, in turn:

| | 120 s: before | after | 180 s: before | after |
| --- | --- | --- | --- | --- |
| collections | 21 | 12 | 24 | 13 |
| late calls that met one | 516 | 39 | 108 | 16 |
| late calls that met a making of huge pages | 3 | 164 | 2 | 10 |
| other late calls | 1,568 | 1,263 | 647 | 707 |
| on time, % | 98.79 | 99.12 | 99.73 | 99.68 |
| the largest edge's peak, MiB of 2,048 | 481 | 685 | 531 | 822 |

384 of the 516, and 163 of the 164, came in one stall each, which may have had another cause.

A mark of 200 MB lasts 30 to 60 ms, and Go gives it every idle processor. One that Go's two-minute timer starts takes a single core: seven of those met one late call in all.
So a heap beyond 64 MiB may now gather more garbage, up to a quarter of the budget. The memory limit still comes first, and a small heap is as it was.

**The whole runs' share on time shows no gain beyond their noise.** We chose it for the 0.02 points that met collections in the quieter pair, which is a fifth of what a goal of 99.9% allows.
It costs 200 to 300 MiB of a budget that was unused, though the kernel's file cache could have had it.

## Wrong guesses

- That assists hold up the loop. They took under 1 ms in most marks, and 6 ms at most.
- That the heap is made into huge pages again and again. Each node did so at most three times in a run, as it grew.
- That the coroutine and `bufio` were dear. Their frames headed the stacks of the system call and of decryption, and took the blame.
- The first two profiles began before the play did, and showed 120 to 130 allocations a call.
