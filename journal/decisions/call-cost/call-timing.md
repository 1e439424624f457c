# A reply says where its time went

**Problem.** The largest cause of late calls in a replay's report was "queueing", which only meant that no other cause fitted. An operator had even less: the total at the entry.

## Options

| | verdict |
| --- | --- |
| Traces, with a span on each node | Not built. They need a collector and clocks that agree, and a player's developer would see none |
| Time every call | Not built. It would add three readings of the clock, about ten bytes and four histograms' updates to each call |
| Time a call that asks, and one in 16 for the metrics | Chosen. Any other call tests a flag in a few places |

Over HTTP every call asks: a browser's network panel sends no special header, and such a call costs far more than its timing.
The histograms take only the one in 16, or they would describe the clients that ask.

## How it adds up

No two nodes' clocks are compared. The node that answers measures queue, function and commit. The entry's router calls the rest of its wait forwarding,
and the API adds the rest of its own to the queue. So the parts sum to the time that `call_duration_seconds` counts.

An answer has its timing in last fields. An offer holds an answer in its middle, so it codes that without, and the timing at its own end.
A call loses its flag as it leaves a node of a cluster before version 6, since an older node that passed the answer on would take it for malformed.

## What it can't tell

- A message that lies in a paced node's socket counts as forwarding.
- With a short cut the owner's part ends at its own sync. The entry can't tell a vote's wait for its disk from its way.
- A client's earlier attempts, at this entry or another, are not in it.
