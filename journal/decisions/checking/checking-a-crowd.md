# Checking a crowd's answers, and who is missing from them

**The problem.** A replay of a studio's unbounded read ended as failed, although nothing was wrong. Its largest neighbourhood had 3,400 players, its answers held
about 30 million positions, and the check needed some 200 s of the 60 that a group was allowed. The check also held only the listed players to their updates.
An index that lost a player would have passed.

## Speed

The profile of one such history (`commute --functions go --unbounded`, 20,000 players, 6,000 calls/s, 60 s, seed 17503), as shares of the causal check:

| work for each position | share | now |
| --- | --- | --- |
| finding the writes to its key that the client knew of, twice, and comparing | 53% | Skipped if the value is that of the last write to have begun, which nothing can have replaced |
| decoding it, and writing its numbers as text again | 13% | Once for each distinct position |
| joining its writer's past to the reader's | 12% | The latest writes first, since their pasts hold many of the others |
| sorting by key | 9% | Only the keys that the first row leaves |

These were built together, so the shares are all that is known of each by itself. The whole history now takes 39 s on a busy machine, with reading it. What is left is splitting the JSON,
hashing and the joins. A group's time limit also grows by 0.1 s for each MiB of its answers, so a longer run can't bring the failure back.

## Who is missing

A `nearby` in a history may name a circle. The answer covers all of it, or if it is full, as far as its farthest player. Each player who isn't listed needs an excuse:
a write that puts it outside, which had begun, and which nothing that the reader knew had replaced. Or it may have expired.

That rule alone was too weak. Ten players were struck out of every answer of a real history, one at a time, and it caught four: a causal read may be old,
so it is wrong only if the reader had to know of the player. Now the replay ends with reads from the position of each player whom no such read has listed yet.
Replicas have converged by then, so those must list everyone. That takes 342 reads for 6,000 players, and caught all ten.
