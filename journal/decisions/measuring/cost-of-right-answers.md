# What the fixes for wrong answers cost the game

Causal writes now run at their owner, every frame has a tag, every message a length and a bucket, and the sandbox rewrites some operators. The question was whether the game pays for that.

`commute` on `far-32-dense-2ms`, with 106,000 players on their own sockets, 16,000 calls/s, for a minute. The builds took turns on one 32-core virtual machine, whose host was very busy. Every run passed its check.

| seed | build | stolen, s of CPU | on time, % | causal writes on time, % | CPU a call, µs |
| --- | --- | --- | --- | --- | --- |
| 31401 | 303564ee | 1,096 | 60.56 | 46.6 | 812 |
| | b93bd299 | 667 | 89.74 | 85.4 | 829 |
| 31402 | 303564ee | 371 | 90.36 | 88.4 | 835 |
| | b93bd299 | 366 | 96.58 | 95.9 | 835 |
| 31403 | 303564ee | 268 | 94.82 | 94.1 | 819 |
| | b93bd299 | 229 | 97.76 | 97.1 | 823 |

The nodes and the generator together used about 2,200 s of CPU in each run, so a tenth to a third of what they asked for was stolen. **The shares on time say little about either build on a quiet machine.** The new one is no later in any pair, and the second pair had the same theft.

CPU a call is the same. The saving of 40% of the syncs of a causal write was expected to show here, and did not. Which of the changes took that back was not measured.

One row got worse: causal writes that were late because their own cell was out were 449 and 815 on the last two seeds, against 237 and 254. A site used to take those itself, where now they wait for a takeover. On the first seed they were 824 against 1,158.
