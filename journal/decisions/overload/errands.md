# One queue for the work that no caller waits for

## The problem

Repairs, audits, publications and moves that had been put off each had a list, a cap and a clock. None backed off for long, and any peer's return reset the one that did. So work that could not succeed was repeated at full speed: with two of three regionals cut off, 240 groups made 6,400 messages a second, two minutes after their last call.

## The design

`groups/errands` has a *line* for each reason, with at most one errand for each group.

- An errand that fails is tried again after 1, 2 and 4 s. Then it is *stuck*, and waits for as long as it has been failing: four minutes at least, and an hour at most.
- One stuck errand at a time goes as a *scout*, every 10 to 60 s. If it gets done, all follow.
- A node's return hurries only the errands that began to fail during its outage.
- One pace drives every line's rate. It rests at an eighth, rises while it holds work back, and halves while turns are late, down to a sixty-fourth. Publications are never held back, and every line gives each errand a try within eight minutes, if its window allows.

A search for weak groups now runs once for each piece of news. An errand ends when its voter is stored with a sound config, so nothing has to be counted again.

## What each step gained

The scene above, in the simulator: all messages of a second, two minutes after the last call. An idle cluster has 4, beside those by which nodes watch each other.

| build | messages |
| --- | --- |
| before | 6,425 |
| repairs, audits and publications are errands | 1,417 |
| replica GC sends one request, and not 64, while the directory fails; the groups that a search of the directory wakes are errands too | 211 |
| stuck errands wait for minutes; a group with no quorum in reach isn't touched at first | 189 |
| one failure is enough in a line that is behind and gets nothing done | 38 |

Random seeds then found two more. An owner's wake carried on an unpublished change every 3 s, and each wake read an evicted voter back, which sent its state again. Both now follow the errand's clock.

## What it costs

One run each in the simulator, just before and after the queue came in.

| | before | after |
| --- | --- | --- |
| `BenchmarkDistrict`, `far-18-dense-2ms`, on time with outages, and with hot ones, % | 99.90, 92.71 | 99.90, 92.86 |
| `BenchmarkOutageOfABusyCell`, median and worst, ms | 31.6, 40.2 | 30.4, 38.8 |
| `BenchmarkRegionalLost`, on time in the worst 5 s, % | 99.82 | 99.99 |
| `BenchmarkRepair`, an edge with 30,000 replicas, s (with the mend below) | 22 | 19 |

## What failed

- **Listing all of the directory's weak entries at once.** Most are repaired by their owners meanwhile, and waking them all made that last repair take 82 s. The search again reads no further than its wakes have come.
- **Scouts at a rate that tries every stuck errand in eight minutes.** A call that fails for 5 s costs 60 to 500 messages, so that rate grew with the groups.
- **A floor for each class of work.** It came to the same as a higher rate for the line, so classes were taken out.
- **One bar for all of a seed's messages.** Feeds, copies and timers of its other groups go on retrying, at a cost that differs a hundredfold between seeds. Seeds now count only the messages about the groups of this ending, and four fixed scenes count all.

## What is left

- `Throttled` and `Crowded` still bound the catching up of returned nodes, sweeps, and moves that a call starts. So do the planner's budget and the strain terms in its prices.
- A line that gets nothing done still gives each errand one try, at 64 at once. With calls that time out, that is 13 a second until it is through.
- [Feeds, and owners that have restarted,](../../bugs/strain/work-goes-on-without-the-directory.md) go on while the directory is out of reach.
- The simulator charges no time for a walk over replicas.
