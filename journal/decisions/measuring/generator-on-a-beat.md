# Waking the generator once a beat

The generator took 301 µs a call in the district on 32 cores. In a profile at 2,000 calls/s, Go's scheduler had 26% and its monitor thread 15%:
each call woke threads to be made, to be written and to be read.

## The design

One goroutine, the metronome, wakes each millisecond. It hands the sockets what is due, polls them all with one `epoll_wait`, and rings the lanes.

- Calls are made on that grid, and the radio's way is a whole number of beats, so none is written late for it. A message between beats, as to a standby, still gets a wake-up of its own.
- Reading on the beat would add half a beat to each latency. So a reply is dated by the kernel's stamp. Of several in one read, all get the latest, which errs towards late, [unless a packet was lost](../../bugs/connections/lost-packet-dates-replies-early.md).
- The client is the one that users get. `Config.DialContext` gives it connections that make raw system calls, and are outside Go's poller.
- A reply no longer wakes the generator. Nodes on its machine paid for that, so compare two builds of the nodes with one generator.

## What it gained

Single runs on a shared machine, with under 1.5% stolen except where it says otherwise. The district's load doesn't fit on four cores beside its nodes, so it was played against a stub that answers at once, and
reports an outage every 8 s.

| µs a call | before | on a beat |
| --- | --- | --- |
| 2,000 calls/s, on four cores with nine nodes | 414 | 363, with 4% stolen |
| 16,000 calls/s and 106,000 players on three cores, against the stub, for 15 s | 148 | 125 |
| the same for 36 s, with a collection; the second also has the small changes below | 155 | 136 |

Three busy cores gather work by themselves: both builds made 0.3 context switches a call there. So the beat should gain more on idle cores, where the old build takes twice as much. That was not measured.
At 2,000 calls/s a beat has only two calls to share it.

The floor is about 25 µs: loopback's sending is 15, and the rest is reading and encoding. Of the 125, writing took 17%, making calls 12%, reading 12%, taking answers and news 10%, movement 9%,
the metronome 9%, the scheduler 9% and the ledger 6%. Faults on the heap's fresh pages, spread over those, were 6%.

| change | verdict |
| --- | --- |
| Arrays for histograms | Kept. The maps were 2% of the profile. Not timed alone |
| Size an approach's list once | Kept. It had 9% of the samples that took fresh memory. Not timed alone |
| A shift's players lie together in memory, and nothing is stored unless it has changed | Kept, with no clear gain: 5.5% of the profile before, and 5.1% after |
| Locate a player only near a border | Not built. Locating is 3%, and most of movement is the changes of cell and tile, which are real load |
| Idle phones take in news for a quarter of each beat | Kept, since a lane could hold its thread for a whole burst. Three cores were too busy to show a gain |
| A thread for 1,500 calls/s, in place of 1,000 | Kept, untimed: it matters only on more than four cores |

## Collections

A call allocates about 9 KB, so a collection comes every 25 to 40 s. On three cores it lasts a second, and either build falls behind for several: over 36 s, 82% of calls were on time before, and 90% after.
Outside collections neither was the better: lag made up to 1.7% of five seconds' calls late before, and up to 3.7% after, and 15% once in a longer run. So the district's generator still needs more than three cores.
Assists were 40 to 60% of a collection's work. The likely cause is that each of tens of thousands of goroutines does a least amount at its first allocation.

On 32 cores the district's generator took 152 µs a call on the beat, against 298 before, with nothing stolen. Its lag made 0.11% of calls late, against 0.05%. Other runs showed that lag gathers in collections.
So the generator now starts each collection itself, and gives the runtime no goal to meet. Three alternating runs of 50 s, each with one collection:

| | assists, CPU ms | late by lag in the collection's five seconds | stolen |
| --- | --- | --- | --- |
| the runtime starts it | 800, 1,040, 1,136 | 3.1%, 3.0%, 4.2% | 6.7%, 7.9%, 8.9% |
| the generator does | 198, 90, 53 | 11.5%, 0.18%, 0.14% | 13.7%, 0.3%, 2.1% |

The hosts differed too much to compare the rows' shares. But in the first row those seconds stand out from their neighbours, and in the second they don't. The allocations are spread too evenly to cut: the largest is a tenth.

## A beat that never ended

With a quarter of the machine's time stolen, one run had replies to only 8% of its calls, although the nodes went on committing writes. The likely cause, from reading: the metronome wrote until nothing was due, and only then had the sockets read.
Once it was behind, phones heard nothing and repeated their calls, which kept it behind. Now it writes for half a beat at most, and each lane's backlog gets a goroutine. That run could not be repeated, but `TestABacklogDoesNotHoldUpTheBeat` shows the mechanism.

## Collections by the runtime's timer: left out

In two traced runs of the district, of two minutes each, 738 of 4,710 late calls and 10,909 of 28,428 met one of the generator's collections (0.2 and 2.0% stolen).
A collection that the program asks for takes every idle core, and one that the runtime's two-minute timer starts takes none. So we let garbage fill an eighth of the machine, and left the rest to that timer (`experiments/generator-collections/timer.patch`).

Alone, on twelve edges and a quiet host, it changed nothing. In three pairs of 80 s on the district, together with paced huge pages, the generator made 2,910, 562 and 211 calls late without it, and 1,194, 249 and 232 with it.
But such a run ends before the timer's first collection, so that flatters it, and it costs gigabytes.
