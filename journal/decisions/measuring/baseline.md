# The baseline

`baseline` is commit 71dcade: the first at which `commute` ran to its end in both towns under all four policies, with no
violation and at least 99% of calls answered. Its `demo` passed on two cores in 43 s.

Each run had 96 edges and 9 regionals on six 8-core virtual machines, and the generator on a seventh: 100,000 players,
500,000 groups, 15,000 calls/s for five minutes, seed 101. The machines' own network adds 1 to 2 ms to each round trip between
them, the player's included.

```sh
tagalong up --city far-town --placement follow --machines ... &
tagalong replay commute --seed 101
```

| city | policy | on time | answered | moves | CPU a call |
| --- | --- | --- | --- | --- | --- |
| far | follow | 82.90% | 100% | 462,995 | 1,384 µs |
| far | static | 69.92% | 100% | 0 | 1,128 µs |
| far | regional | 0% | 100% | 16 | 663 µs |
| far | greedy | 65.90% | 99.90% | 425,287 | 1,628 µs |
| near | follow | 92.47% | 99.999% | 73,962 | 1,100 µs |
| near | static | 88.19% | 100% | 0 | 1,026 µs |
| near | regional | 78.63% | 100% | 203,996 | 690 µs |
| near | greedy | 74.56% | 100% | 466,521 | 1,676 µs |

## The attempt before

We meant 17b435a to be the baseline. Its `demo` passed, and its town didn't: far `static` answered 98.5% and near `regional`
89.6%, and the checker ran out of time on six busy teams. So the tag already holds some speed work (the own log, and work at
leisure), done while we looked for the cause. There were three.

- **47 GB of snapshots in five minutes, under a policy that moves nothing.** We first suspected the tail of steps, and made it
  longer. A log line for each large transfer showed the same one starting every 25 ms. A copy's address has no incarnation, so
  it counted as a retired disk, and each tick abandoned any transfer to it of more than one piece. Answers stayed right, because
  calls went to the owner, so no check had noticed. The simulator now demands that a copy of a large group comes to serve.
- **Regionals at 11 GB.** Reads that overran their turn went to the workers, each with a snapshot that copied Pebble's pending
  batch. The own log's snapshots copy nothing.
- **The checker** searched every assignment of thousands of unknown writes.
