# The generator at the full size

At [the full size](time-of-the-full-size.md) the generators sent 4.6% of the calls over 30 ms late, final reads took over 197 s, and seeding 300 s. At 100 edges, on like machines, those were under 1%, 42 s and 83 s.
So we looked for what grows with the city. None of what follows had been played at the full size when this was written.

## Work for players who never come

One part of 200 was set up in a test, with the whole world of 4 million and six edges of its own. It has 18,759 players.

| | before | after | how |
| --- | --- | --- | --- |
| travellers that it expects | 91,501 | 2,474 | It expected all of its metro's, and drew their calls in case one was on its way. Now it walks each trip, and expects those that pass its cells |
| drawing, µs for each of its own calls | 9.9 | 0.6 | The same |
| a collection before any client is made, ms of CPU | 800 | 20 | A player and its stroll are one value with no pointer |
| finding teams' best homes, µs a call | 3.0 | 1.6 | A list in place of a map |
| setting up, s of CPU | 15.4 | 8.9 | One run each, on a busy machine |

## Wake-ups

Two generators played at once against one city, on four cores, at 1,800 calls/s each. Under 0.2% was stolen. Half of the calls of so small a world are kept, where at 100 edges it is about a tenth.

| change | µs a call, in each pair | switches a call | verdict |
| --- | --- | --- | --- |
| The client reads the uptime by a raw system call. An ordinary one woke the runtime's monitor thread, which then polled | 221 → 190, 255 → 217 | 5.0 → 3.3 | Kept. Users get it too |
| The client keeps its buffers (`experiments/generator-collections/client-buffers.patch`) | 185 → 187, 260 → 255 | the same | Left out |
| One thread in place of two | 180 → 148, 217 → 169 | 2.9 → 1.4 | Left out, see below |
| All that is kept, with [the record of each write before it leaves](../../bugs/tools/dead-part-makes-travellers-look-wrong.md) | 200 → 187, 227 → 207, 229 → 211 | 4.5 → 3.0 | |

That record cost about a tenth here while it was flushed each millisecond, so it now waits two. A flush took 0.1 ms at the median and 22 ms at most. One that is slow holds up only the phones whose writes it has.

One thread would be over half busy on the full size's machines, where a call costs 236 µs, and it would have nothing to catch up with after a stall. `GOMAXPROCS=1` tries it.

**What stands in the way.** A profile of such a machine is flat: writing to sockets has 17%, waking threads and the monitor 15%, making calls 11%, movement 10%, reading 10%, the ledger 5%. Each beat hands its work from the metronome to a writer, a reader and a lane.
To do all on the metronome's thread needs a client with no goroutines, which is not the one that users get.

## Final reads

The crawl was **not reproduced**. With two edges of six stopped for 94% of the time, reading 5,700 groups back took 17.7 s twice before, and 20.9 and 17.8 s after. Three faults were mended from reading, and from the nodes' counts at 100 edges:

- One queue served all cells, and waited whenever one had 384 reads under way. Failed reads waited for the end of the pass, and for a survey of the entries. Now each entry has a queue, and each read tries again by itself (`TestAStalledEntryHoldsUpOnlyItsOwnFinalReads`).
- Every other retry went to any node of the city, with the same 5 s. Now it goes by the entry's standbys first, and gets up to 15 s. A kept neighbourhood is not read again where it has been.
- The neighbourhoods that a traveller had passed were read where its journey ended, which has no copy of them. At 100 edges the nodes made 450 new sites a second after the game, at 41 MB/s. They are now read where they were written.

## The merge

220 made-up parts of 600 s, with 10.9 million operations, on six threads: 52 s and 0.7 GB, from 85 s and 6.1 GB. It holds 16 reports at a time, and deals several histories at once. The older build also counted each write's second record.

## Seeding

A part's window narrowed when a third of its births took over 0.7 s. At the full size it could be 760 wide, and a part bore about 360 groups a second. So by Little's law it stood near its floor of 190, while most regionals were idle.
At 100 edges a birth took about 0.55 s, by the same law. The threshold is now 1.4 s, and more for a crowded part. **That is inferred, and not timed:** one machine has no such delay that isn't also a queue. The report now gives the births' times.

## At 100 edges

One run before, of eight minutes, and one after, of four, on 18 machines with about 9% stolen. The nodes had changed too, and half of the later parts were meant to have one thread, so this can't say what each change gave.

| | before | after |
| --- | --- | --- |
| the generator's µs a call | 236 | 181 |
| its lag at p99; at most, ms | 13.5; 2,035 | 5.1; 72 |
| reading back: half of the parts; the last, s | 39.4; 41.8 | 35.9; 36.8. The limit is 35 |
| seeding: half; the last, s | 77.5; 82.6 | 75.8; 105, on a machine with 44% stolen |

So the later threshold gained nothing there, where a birth took 0.45 s at the median and 1.7 s at p99. One part was killed 20 s before the end, and the check of all 1.9 million operations was clean.
