# Deltas and cursors

## The problem

A watch sent its whole result at every change. A studio's trial measured 26 KB/s for a phone that watched 60 walkers. And since a watch may skip results, a chat that watched its last 20 lines missed up to 42 of 1,802, and needed code of its own to catch up.

These are two problems. A map wants the newest state, and a chat wants every item.

## Deltas

Only the last option was built.

| option | against it |
| --- | --- |
| The function returns what has changed since a cursor | Each studio must number its positions and keep tombstones. An expired key leaves none |
| WebSocket's own compression, with a context | A compressor's tables for each socket, and no work shared between watchers |
| A patch of the JSON | The entry would parse results, which needn't be JSON |
| zstd, with the last result as its dictionary | The browser's and Unity's clients would need a decoder |
| **Edits of the bytes** | A format of our own, though a client reads it in ten lines |

The entry keeps what it last sent each watch, and sends edits of that. The session goes so too: whole, it would be about as long as the rest.
A base lives and dies with one watch on one socket. So a move, a takeover, a deploy or a restore is only a larger edit, and a new entry begins with a whole result. An earlier entry ignores the client's flag, and an earlier client sets none.

Sixty walkers in four tiles each step once a second, and a phone watches all four. Bytes a second on its socket, without TCP's and TLS's headers; one run each on a busy machine:

| whole results, Go | deltas: Go | TypeScript | .NET | Mono |
| --- | --- | --- | --- | --- |
| 53,788 | 3,034 | 3,061 | 3,072 | 3,069 |

The steps are spread evenly, so nearly each is a result of its own, which is the worst case. TCP, IP and TLS add about 75 bytes to each, or 4.5 KB/s: more than the deltas. Only fewer results would lessen that.

The search runs in the entry's turn, once for all the watchers that have the same base. On quiet cores, in µs:

| walkers in the result | four changes | all are others |
| --- | --- | --- |
| 15 | 7 | 16 |
| 60 | 17 | 44 |
| 1,000 | 42 | 606 |

That last was too long, so the search now stops after 4 KiB of edits. It then takes 108 to 124 µs, on a busy machine. Results under 256 bytes, such as a boss's health and its top five, get no delta and keep no base. What deltas do to an entry's CPU under a crowd was not measured.

## Cursors

| option | against it |
| --- | --- |
| The entry rewrites the argument | It must read JSON, and the client must still know the cursor to resume. An earlier entry would send everything again |
| **The client watches afresh from each result's cursor** | Each step is a call, and brings one empty result |

The second needs nothing of a node, so the simulator, which has no clients of this kind, is unchanged. The conformance suite holds it.

| event | what happens |
| --- | --- |
| A lost socket, a change of cell, a move or a takeover | The watch resumes with the cursor of the last result that the program took |
| A bounded copy lags | Each later watch is *resumed*, so the owner answers first. Otherwise a copy could turn the cursor back |
| A session is lost between two watches | The next takes over the count of losses that were told, so it is still marked |
| A deploy | The new method gets the old cursor. If its result has none, the watch ends |
| A restore | The method decides. The recipe turns the cursor back. A phone that is away until the chat has passed its cursor again misses the lines in between |

No watch is open while the program holds a result. So nothing piles up for a slow reader, and nothing is skipped.
