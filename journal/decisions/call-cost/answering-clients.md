# Who writes a call's answer

## The problem
An edge sees a few hundred calls a second, so nearly every call finds the process asleep, and each thread that it wakes costs
more than the function does. The first WebSocket adapter queued an answer in the node's turn and started a goroutine to write
it, so that a slow client could never block the node. A profile of an edge with 10,000 sockets showed 15% of its samples in the
scheduler and 13% in `futex`, which overlap, against 17% in the sandbox.

All figures are from a 32-core machine that other jobs kept at a load of 15 to 50. Compare only within a table.

## WebSockets
Three builds ran side by side, three times: `BenchmarkPlayersAtAnEdge/own-sockets`, cut down to 1,000 players, 500 calls/s and 8 s.
The last two were throwaway hacks that could block or lose data, made to learn whether the safe form was worth writing.

| who writes | edge's CPU a call, µs |
| --- | --- |
| a goroutine, started when there is something to write | 389, 361, 362 |
| the turn, with `net.Conn` | 327, 309, 298 |
| the turn, with raw system calls for reading and writing | 275, 250, 241 |

Half of the gain is the hand-off, and half is the runtime's monitor thread, which any ordinary system call wakes. The peers'
transport already had a connection that writes raw and never blocks, so it became `internal/eager` and now lies under both.
A turn writes to four connections itself; with more, or with events waiting, it hands the batch to one goroutine, because then the
turn's time is what is scarce. Four is a guess, not a measurement.

The safe form, at the benchmark's full size, in runs that were not side by side:

| CPU a call, µs | before | after |
| --- | --- | --- |
| 10,000 sockets | 270, 309 | 260, 245 |
| one shared socket | 190 | 125, 145 |
| 10,000 HTTP connections, which gained only the raw calls | 394 | 318 |

So the 30% holds for a shared socket, and shrinks to about a tenth with 10,000. I have not found why. Cold stacks and buffers are
the suspect.

## Plain HTTP
`net/http` has the handler wait for the node, and starts a goroutine for each request to notice a client that leaves. Now a
connection whose call is plain (HTTP/1.1, a known length up to 64 KiB, no `Expect` or `Origin`) is hijacked and answered like a
socket. At the first request of any other kind it is
given back to `net/http` with that request unread. I rejected serving everything in that loop, which would have meant
writing chunking, `Expect`, streaming and upgrades again. `fasthttp` was not tried: its handler still waits.

| `tagalong bench`, alternating, µs of CPU a call | `net/http` | kept connection |
| --- | --- | --- |
| `counter/at-2000/http` | 681, 642 | 548, 473 |
| `counter/uniform/http` | 152, 141, 176, 118, 110, 111, 187, 125, 150 | 148, 156, 142, 127, 91, 127, 115, 123, 134 |

I expected 30% at saturation, where the gap to WebSockets had been noticed. The medians are 141 and 127, well within the noise. Profiles
agree that it is small: the adapter went from 34% of the samples (one profile) to between 22 and 25% (three), and two fifths of what is left is the
`write` call. A busy process has no sleeping threads to wake, so there was less to win. The path stays for the 20 to 26% at low rates,
which is where edges live.

At first its requests were still parsed by `http.ReadRequest` and went through the routes. With the rest of a call cheaper, that showed: parsing
was 4.1% of a saturated cluster's CPU and writing headers 1.4%, and the path allocated 27% of all bytes. Each connection's own header
map was also out of the cache by its next request. Now a strict parser takes the usual form into scratch space that all connections share, and
gives anything else back to `net/http`. `FuzzPlainCall` holds it to that. It is 2.5% of a call that now costs about half as much.

## What a socket held
This was with a goroutine for each. [Now there is none](idle-sockets.md).
With 10,000 open, after a collection, the heap was 73 MB and stacks 92 MB: 16 KiB each, hence the 20 KiB that admission counts.
Resident memory grew by 35 to 46 KiB each, with the collector's slack. Two things keep it there: the handler returns after the
upgrade, and write buffers are pooled, so an idle socket has none.

## Two traps
- A 429 sent before a large body was read reached the client as a connection reset, which it must count as "may have been applied".
  Every refusal now reads the body and drops it first.
- `http.ServeMux` could not be used at all, since it cleans `.` and `..` out of paths and those are group names.

## One player's share
Rate limits alone did not protect a node. A watch lasts, and may have a 1 MiB argument, so 256 of them would have filled an edge's whole budget
for requests at a rate far under the limit. I first capped watches per socket, which sockets without number defeat. Now one account
per player is charged for sockets, watches, calls in flight and unread answers alike.
