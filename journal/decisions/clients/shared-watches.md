# Watchers share a run

Each watcher ran its read for itself. With 200 players hitting a boss 400 times a second and all watching it, that was about 4,000 runs a second in Go,
and in TypeScript the watchers fell a second behind.

## Which runs may be shared
A declaration would leave out deployed modules, and could be wrong. But a guest can learn of its caller only through two imports, so the sandbox notes
whether a run used them, or drew randomness. A run that did neither would have gone the same way for anyone. That is judged for each run, so a method may be
shareable in one state and not in the next. Failures are never shared.

The Go SDK refills its runtime's generator in every call, which would have made every Go run personal. That now has an import of its own, `seed`. The released SDK has no such refill,
and the boss built with it is shareable as it stands.

## Where to share
| Option | |
| --- | --- |
| Let a watcher join a read that is under way | Not built. Its answer may be older than a write that the watcher has already seen acknowledged. A story now guards against it |
| A bell: wait at the owner without a run, then read once for all | Not built. It adds a round trip to every change |
| Merge the watchers' sessions into one | Not built. One forged or lost session would fail everyone's read |
| **At the entry, one read for watchers that differ only in their caller, sent after they have all arrived; at the owner, one run for the held reads that ask the same** | Each has passed its own checks before it shares anything |

Sharing at the entries alone would still cost 20 runs a second for each entry, since their rhythms differ. So the pace of 50 ms moved from each watch to the group's owner, and all entries fall in with it.
Causal watchers with different sessions send separate reads, and share only the run. When an answer turns out to be personal, the others read for themselves, one
pace late; the entry remembers that, and doesn't make them wait again.

## Figures
`tagalong bench watch watch-80KB --cores 2`: six nodes on two cores of a very busy machine, the load on two more, 5 s a case. "Seen" runs from when a write was due until a watcher had it, over all pairs.
Ranges are of three runs, old and new in turns; the old rows for TypeScript and 80 KB are of one run on two cores and one on three.

| case | | runs/s besides writes | seen p50, ms | p99 | worst | write p50, ms | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Go, sockets | before | 3,656-3,908 | 39-54 | 76-191 | 121-280 | 8-22 | 1.2-1.3 |
| | after | 21-22 | 30-31 | 55-75 | 72-110 | 1.4-2.2 | 0.52-0.55 |
| Go, held HTTP reads | before | 4,422-6,370 | 50-71 | 161-241 | 273-423 | 30-40 | 1.3-1.4 |
| | after | 22 | 33-34 | 63-74 | 108-118 | 1.7-3.0 | 0.61-0.67 |
| TypeScript | before | 384-409 | 963-1,121 | 1,387-2,670 | 1,455-2,936 | 2-73 | 1.3-1.5 |
| | after | 21-22 | 31-33 | 58-73 | 80-109 | 1.7-2.4 | 0.51-0.55 |
| 80 KB, 100 watchers | before | 537-745 | 124-157 | 4,947-5,154 | 5,271-10,084 | 15-43 | 0.9-1.3 |
| | after | 21-22 | 36-37 | 67-69 | 71-91 | 2.6-3.2 | 0.43-0.50 |
| the same, each with its own argument | before | 498-556 | 118-155 | 9,387-9,686 | 10,068-10,086 | 16-29 | 0.8-0.9 |
| | after | 830-1,016 | 118-155 | 228-264 | 264-331 | 4.0-4.6 | 1.5 |

Two more runs of the old TypeScript case ended in an error before they had figures. The later binary also has a faster TypeScript runtime. Before that came, sharing by itself gave
22 runs a second and a p99 of 74 ms, in one run on three cores.

## Ten seconds of silence
Fifty answers of 80 KB in one turn are more than a small edge's link holds, so it dropped some. Their entry had been told to wait 10 s, and did. Sharing hides this for watchers that ask the same, and no others.
So there are two more changes. An entry that sees a gap in a node's frame numbers repeats the watches that the node was holding: by itself that took the worst wait from 10 s to 0.6-0.9 s.
And the owner sends one entry about 512 KiB at a time. A loss that no later frame follows still costs the window.

My first benchmark showed no stall even on the old code, and I nearly believed it. All its watchers were at one edge, to which the group could move; and my "old" binary already had the repair of gaps.

## A watch at a cut-off site
Held reads went only to the owner, so a watch froze while plain reads at the same site showed its local writes. Serving every causal watch from the site would have made the usual case slower,
since commits reach sites at leisure. Now the site answers only when it has had news for 100 ms that the owner hasn't told, or the window has ended. That needs no verdict on who is cut off.

## Pings from quiet watchers
The clients ping after 0.4 s of silence, to notice a change of address. `tagalong bench watch-quiet --cores 2` has 10,000 such sockets, without TLS:

| | messages/s | cores |
| --- | --- | --- |
| No pings | 0 | 0.04-0.07 |
| Two pings a second each | 20,000 each way | 0.61-0.67 |
| The entry sends a Pong unasked every 350 ms (`experiments/quiet-sockets`), one run | about 28,000, one way | 0.54 |
| **The Pong says how long to rest, so that pings stay at 2,000 a second a core** | 4,000 each way | 0.13-0.15 |

I had guessed that the cost lay in waking a goroutine to read each ping. Taking that away saved a fifth, so it lies mostly in sending, and only fewer messages help. The price: with 10,000 watching sockets on four cores,
a client that only watches waits 1.25 s in place of 0.4 before it pings. Below 3,200 nothing changes, nor while a call is open.
