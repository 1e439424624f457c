# Added regionals take their share of the directory

## The problem

A shard is born on the three regionals that a rendezvous hash gives it, and all 1,024 are born within a cluster's first few thousand groups. They moved only to reach more metros, or in a repair.
So a regional that was added later got none, and nor did one that had been out for long enough to lose its seats.

## Options

| option | against it |
| --- | --- |
| Move only the shards that the new regional should own | The least copying. But it gets a third of its share of seats, and the others' shards stay away from the seats that nodes guess, and that they return to after an outage |
| Move all at once, as a repair does | Nothing waits for it, and births wait for the shards |
| **Each owner sends its shards to today's seats, one at a time** | One more regional changes the partners of many, so more is copied than must be |

An owner waits for 30 s after the list of regionals has changed, so that several are added at the price of one. After each shard it pauses for half a second, and a second more for each MiB.
It moves none while it repairs or is overloaded, or while one of the three is down, just back or under pressure.

## What we got wrong

A regional's partners were those nearest to it in rank. With five in one metro, the story found that the last had under its share: the middle one is everyone's partner, and with four, two are.
Ranks now go round from the last to the first.

## Results

One run on real processes over loopback, on two cores that also ran tests: three regionals, three edges and 8,000 groups. Two regionals were added while one client bore 17 groups a second.

| minutes after they joined | before | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| shards that the two own | 0 | 60 | 181 | 285 | 331 | 379 | 407 | 412 | 412 |
| a birth's p99, ms | 18.9 | 18.0 | 16.7 | 20.1 | 16.6 | 17.5 | 20.8 | 20.6 | 17.9 |

The five then owned 191 to 220 each. No call failed, and `list` named all 17,414 groups. These shards were tiny: Lanternfield's, of 20,000 entries, were not tried.
