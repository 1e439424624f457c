# Keeping one client's writes in order

## The problem
A player sends positions without waiting. At an entry that is new to the group, or during a move, a later one could run first, and the
player ended at an older place. The test that shows it sends 200 writes, each of which swaps n-1 for n, through a change of cell, a move
and a paused entry. Without ordering, all 12 streams (three levels, four ways of calling) broke by their sixth write.

## Options
| design | calls/s | why not |
| --- | --- | --- |
| No order | 10,600 | wrong |
| Each write waits for the last one's answer | 159 | a round trip for every write |
| A counter for each client, kept in the group | not built | one more key in every write, and a rule for forgetting clients. Reads and refusals leave gaps in the count |
| Order at the entry | not built | a hedge uses two entries, and the entry's own retries reorder |
| **A write names the unanswered one before it** | 9,700 | |

The figures are of 64 callers who share one client and one strict group, whose commit takes 6 to 8 ms
(`BenchmarkCallersOfOneClient`; one run of 2 s each on a busy machine, where runs differ by up to 20%; `experiments/write-order` has the switches).

The group already keeps a record of each write, so the check is one lookup, and a write that follows an answered one names nothing and stores nothing more.
One that is out of turn is refused at once. Holding it at the owner was the first plan. But a client can't know that a method is a read
until it has answered, and a write held for a read's record would wait out the whole hold. A refusal costs one round trip, and no timer.

## What each part gains
| part | with | without |
| --- | --- | --- |
| A refusal among other writes leaves a *fence*, which stands in for its record. One call in ten is refused | 10,500 calls/s, 1.0 attempts a call | 1,290 and 2.8 |
| The entry puts plain HTTP calls back in order, waiting 50 ms at most | 8,300 and 1.0 | 320 and 5.5 |
| After a refusal only 8 writes go again, and two more for each answer. A link reorders all the time | 1,200 to 1,300 attempts for 200 writes | 6,900 to 8,300 |
| A write that was given up is settled before the next | the last write wins | the old one lands when its paused entry resumes |

A fence is a request record under a key made of the ID and a nonce of the call. So it needed no new format, it moves and is forgotten as records are,
and the ID stays free: a 422's repeat still runs again. It keeps the time of the ID, so when it is forgotten the ID is refused as too old.
The price is a second lookup for a write whose ID is no newer than the group's newest, which happens only in a busy group.

## Wrong guesses
- **A given-up write can be called off at any level.** A causal site may have run it and shown it to other players. To drop it at the merge would take back
  what they saw. So a causal group runs it again, and the first run becomes a repeat. One case stays open: if the second run is refused, the first still merges, late.
- **Naming one write is enough.** If the program chose its ID, it may be a repeat, whose old record says nothing of the writes before it. So those are named too,
  up to 32, which is then the most in flight: 3,900 calls/s in the same benchmark.
- **Sending everything again after a refusal is cheap.** It is quadratic if refusals keep coming, as the third row shows.
- **A kept refusal looks like any other.** The checker rejected it: the attempt that got it began after the grant that would have let it succeed.
  It is right for the call, so `replay` dates a refusal from the call's start.
