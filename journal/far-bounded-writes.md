# Bounded writes from far away

A bounded group's writes go to one owner, so a team that is spread out cannot have them all on time. Could a feeder near the writer acknowledge them?

`experiments/placement-model` gives an upper bound: `-feeder` acknowledges each team write once its entry and a buddy have synced it.

| far town, `commute` | team writes on time | all calls on time |
| --- | --- | --- |
| one owner | 98.77% | 99.822% |
| one owner, placed by the all-knowing | 99.46% | |
| a feeder at every entry | 99.97% | 99.906% |

Team writes are 7% of calls and about half of the misses. In `dither`, where half of each team ends 20 km from the rest, they are on time 83.18%.
From another metro a write takes at least 56 ms, and is always late. A feeder per metro, as first proposed, would gain nothing in these scenarios:
no team spans metros, and the misses are within one.

It is not built. The gain is 0.08% of calls, and the costs are in meaning:
- A feeder does not know the total, so `add` could not return it, and a write could not refuse on the strength of the state.
- A read must reflect every write acknowledged 2 s earlier, so it would need a fresh proof from every feeder. One feeder that is cut off would stop all reads of the group, unless
  it held a lease and gave up acknowledging first; and its last writes would still have to be fetched from its buddy within the bound.

A team that wants local writes and can do without the bound has that already: a causal group, where concurrent adds sum.
