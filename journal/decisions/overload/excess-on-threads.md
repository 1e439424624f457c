# Twice the capacity, with lanes on threads and Go clients

## The problem

An edge of four cores [kept under half of its peak in time](goals-after-lanes.md) at twice its capacity, where the goal is 90%.

We guessed that the queue had moved to the hub or the sockets, where the intake can't see it. **That was mostly wrong.** A probe (`experiments/excess/probe.patch`, which also has most of the losers) timed each wait of each lane, four times a second.
At 66,000 calls/s on a busy host, calls waited 5 to 13 ms to reach their lane and 100 to 330 ms in its intake. So the intake saw the queue, and did the wrong things with it.

| seen | cause | change |
| --- | --- | --- |
| For 2 s or more the pace never began, and turns came 5 ms apart | It waits for most calls to be late. Half are reads, which end at once | A queue that grows by a quarter of the starts, three intervals in a row, is *outrun*: short slices, and the newest first. It refuses nothing for that |
| Clients counted far fewer calls in time than the node did | A client's writes to a group run in order. Newest first leaves an old one waiting in nearly every group, and the later ones can't pass it. We read this from the code; the gain below fits it | On a strained node, a call whose player has an earlier one to that group waiting is a *follower*. Followers go last, in order, so the excess falls on some callers and the others stay in time |
| In the simulator one lane was never overloaded, while its siblings refused | Lanes on threads judged alone, but they share cores and a hub | They agree again |
| Refusals came in bursts, while answers waited up to 12 ms for a worker | Shedding emptied the line, which then had to stand for 100 ms again | A line that has just shed still stands |

## Figures

`bench excess/client --callers 3000 --groups 6000 --duration 6s` with steps of 0.6, 0.75 and 1.5, and data in memory. The edge had four cores of a quiet machine, and its peers and the load twelve.
The builds took turns, with under 0.1% stolen. Figures are thousands of calls a second.

| | in time at 0.75, the peak | in time at 1.5 | share kept, % | answered at 1.5 |
| --- | --- | --- | --- | --- |
| 6e01f1f2 | 37.6, 40.6, 36.6 | 25.0, 23.7, 28.8 | 67, 58, 79 | 37.6, 41.8, 42.5 |
| all four changes | 39.2, 32.9, 38.6 | 33.1, 31.7, 33.8 | 85, 96, 88 | 40.8, 38.8, 42.1 |

The 96 comes from a poor peak, so **the goal is missed by a few points.** The old build did better here than before, perhaps because no step of 1 came first.
`flaky` with 20,000 players, for 25 s with seed 1, refused nothing and passed its check. It was 89.8% on time, with no run of the old build beside it; other runs of that have had 89.5 to 97.6.

What each change gains, in thousands in time. Real runs are single, on a busy host with 1 to 3% stolen.

| | the simulator, 20,000 offered | the same with a cost for each answer, 16,000 | real, 66,000 | real, 72,000 |
| --- | --- | --- | --- | --- |
| before | 8.0 | 5.2 | 10.9 | |
| agreeing | 8.3 | 5.7 | | |
| and outrun | 9.0 | | | |
| and the line that stands | 9.6 | 6.8 | 22.3, with the first two losers below | |
| and followers | | | 31.9, the same | 31.1, 34.2 |
| agreeing and followers alone | | | | 25.0, 23.8 |

The simulator's callers keep no order, so followers only cost there: 3.0 against 3.5 thousand in one seed of the new story. Over eight seeds that story has 3.0 to 4.1 thousand in time, and had 1.9 to 2.5.
Its bar is 70% of 4,000; we had raised it to 80% before there were followers. Its lanes share one slow processor, where a sudden overload brings false verdicts in both builds, so it checks only that none is taken over.

Bursts that end in refusals, of eight seeds:

| times the capacity | before | now |
| --- | --- | --- |
| 1.5 for 0.8 s | 2 | 1 |
| 2 for 0.4 s | 1 | 0 |
| 3 for 0.3 s | 3 | **5** |

The last is about the second of work that counts as overload, which is judged at the rate that short slices leave. The story plays the second.

## What lost

- **Refusing the backlog more slowly,** by 4 extra a turn, with a pause that goes by arrivals: 30.6 and 27.7 against 31.1 and 34.2.
- **Slices of 0.5 ms at all times:** 31.9 against 31.3.
- **Short slices whenever the queue grows:** 32.5 and 28.2 against 30.6 and 27.7.
- **Counting the wait to be read twice,** for the answer's way out, and **longer pauses:** nothing in the simulator.
- **Two leaps for three,** and **a rate that doesn't fade** while the node is outrun: little in the simulator.

## What remains

- The first 1.5 s have a third of the peak in time, and the rest about all of it. A second's backlog must build and then be refused, and again every 5 s.
- Just past the capacity the queue stands without growing, and most calls are answered late. A hot edge in `park` may be there; we did not play it.
- Each change in the share that an edge diverts is written to every socket. That was 5% of one profile of an overload.
