# The full size, after the work on strain

## The question

Does the full size pass now: a clean check, every final read, 99.99% answered, and no fall? [Metros of 100 edges](the-fall-at-100-edges.md) show neither the fall nor the final reads that crawled, so no smaller city can say.

## The answer

**Half of it does.** The check is clean, every final read was made, and no generator hung. But 99.91% were answered, the share on time still falls, and `replay` fails the run, since two of its 215 generators ran out of open files.

One run of `commute` at 7222314e, seed 91403, for ten minutes, laid out as [the last](time-of-the-full-size.md): 215 virtual machines of 8 cores for the edges and their players, and 40 regionals of 6. This time each generator had a higher priority than its machine's nodes.
Of 372 million calls **94.9% were on time**, on hosts that stole 3.1%. The last run had 58.0% with 15.7% stolen, so **most of that difference is the hosts'.** While under 5% was stolen from a player's machine, it had 66 to 89% by minute, and this one 94 to 99%. But its players' peers were starved even then.

The check covered 9.8 million operations, 8.7 million final totals and 926,000 neighbourhoods, and found nothing wrong.

| | took | the limit, and how it is counted | half of the machines; 90%; the last | where the time went, on the median machine | why the last were last |
| --- | --- | --- | --- | --- | --- |
| seeding | 112 s | 83 s: 40 regionals at 6,000 births a second | 98; 104; 112 s | 16% computing, 14% kernel and tunnel, 0.4% disk, 69% idle, 0.7% stolen. It waits for the directory | A slower machine: 38% stolen |
| playing | 601.5 s | 600 s, which is the schedule | 601.2; 601.3; 601.5 s | 25% computing (20.5 in the nodes), 23% kernel and tunnel, 0.7% disk, 48% idle, 1.3% stolen. Some thread waited for a core 19% of the time | There is no tail |
| reading back | 41 s | 35 s: a call's timeout, and the time that causal groups have to agree | 38.7; 40.1; 41.2 s | 14% computing, 10% kernel, 76% idle | More work on a slower machine: 1.4 times the mean's reads, with 27% stolen |
| a typical call | 16.1 ms | 13.9 ms: 12 of radio, and the city's delays and a median sync with every group at its caller. It leaves out the tunnel | | Beyond the radio: 1.9 wire and sync, 1.1 waiting for peers, 0.5 in the entry's queue, 0.3 in sockets, 0.2 hops and forwarding, 0.1 generator, 0.1 in the function | |
| a typical strict write | 17.1 ms | 14.2 ms | | 2.2 wire and sync, 1.8 waiting for peers, which is about the tunnel; 0.7 queue and sockets | |
| the slowest 1% of answered calls | 159 ms | 14.3 ms | | 51 in earlier attempts or behind the player's other writes, 33 in the entry's queue, 21 peers, 14 forwarding, 14 a takeover or a route, 9 sockets, 3 generator | Full or starved machines, and the hottest cells' outages |
| the nodes' CPU for a call | 831 µs | about 420 µs, [counted on another machine](../call-cost/floor-of-a-call.md) | | 3.7 frames, 0.87 syncs and 2.9 packets between machines | |

The machines' shares are each the median over machines, so they needn't add up. In the half minute after the game a node used 0.24 cores, and then 0.17, with the final reads still going on. We didn't watch for longer.

## The share still falls

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| on time, % | 97.5 | 97.8 | 97.9 | 96.4 | 95.8 | 94.0 | 91.2 | 92.4 | 92.7 | 93.3 |
| stolen, % | 3.3 | 2.7 | 2.8 | 3.0 | 3.2 | 2.9 | 3.6 | 3.4 | 3.4 | 3.0 |
| on time while the player's machine lost under 5% | 98.9 | 99.0 | 99.0 | 97.8 | 97.7 | 96.2 | 94.2 | 94.4 | 94.9 | 95.3 |
| frames a call | 3.30 | 3.34 | 3.44 | 3.59 | 3.70 | 3.84 | 3.96 | 4.07 | 4.07 | 4.03 |
| the nodes' CPU a call, µs | 773 | 751 | 763 | 792 | 818 | 855 | 879 | 891 | 890 | 888 |
| changes of voters a second, for "closer" or "late" | 245 | 146 | 226 | 463 | 769 | 962 | 1,149 | 1,322 | 1,247 | 859 |
| copied to new voters, MB a second | 2.8 | 3.2 | 6.5 | 13 | 20 | 25 | 33 | 32 | 34 | 25 |
| takeovers a second for diverting | 656 | 849 | 427 | 1,399 | 1,281 | 1,845 | 2,493 | 2,209 | 2,259 | 1,452 |

The work rises and falls with the commute, and has passed its peak by the ninth minute. So it looks like the price of travel, and not a loop that feeds itself; diverting follows it, and may add to it.
Moves fell from 5.6 to 2.4 million, those for "late" from 2.1 million to 174,000, and copying from 71 to 22 GB. We can't say how much of that is [our doing](../slow-nodes/precautions.md), and how much the quieter hosts'.

## What stands in the way

1. **A call costs a fifth more at the commute's peak, and machines have no room for it.** With under 5% stolen, players on machines that were under half busy were 98.7% on time. At 50 to 60% busy they were 97.2%, at 60 to 70% 94.2%, and beyond that 74.7%.
   An edge and its generator have 1.4 cores here, where the brief gives an edge four. Changes of voters grow ninefold, and each takes about 95 messages.
2. **The hottest cells' outages make the refusals.** Two machines, whose busiest cells had 8,200 and 6,800 calls a second, had 58% of the 334,000 unanswered calls. Over half of all those were made in a cell that was out. We infer that such a cell is more than its standby can take. Without those two machines' refusals, 99.96% would still have missed the goal.
3. **Starved hosts.** Stretches with over 10% stolen had 8% of the calls, and about two fifths of the late ones.
4. **The generator.** Two parts were refused 7,393 connections by their own limit of about 15,000, though they had opened few sockets. We suspect the HTTP requests by which phones mint names, and have not traced it. The other 213 parts were 94.9% on time too.

Final reads were refused 266,000 times as `overloaded` before they succeeded. That is not traced either.
