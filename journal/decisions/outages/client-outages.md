# How a client gets round its own entry

## The problem
When a player's own cell is paused or cut off, only its client can help it. The client can be told (a notice from the standby or
from the cut-off entry), or it can guess (a hedge: the same request ID to the standby after unusual silence).

## Measured
`replay flaky --duration 90s` on `far-demo`, where one edge in twelve is always out: about 45,000 calls a run. The four variants of
each seed ran at the same time on their own clusters, on a machine at a load of 20 to 50. `experiments/client-outages` switches the
mechanisms off. Seed 3 ran twenty minutes after the others, on a better placement policy and with the last fix below. Every run passed `check`.

| client | on time, seeds 1, 2, 3 | misses put down to its own cell | p99, ms | unanswered |
| --- | --- | --- | --- | --- |
| notices and hedges | 89.6, 92.5, 97.6% | 1,315, 536, 325 | 45, 41, 35 | 19, 8, 0 |
| notices only | 89.9, 93.7, 97.6% | 1,263, 520, 343 | 45, 39, 36 | 21, 8, 0 |
| hedges only | 89.8, 91.8, 95.6% | 1,446, 1,341, 1,300 | 150, 185, 103 | 85, 104, 32 |
| plain HTTP, which also has no `Approach` | 88.4, 91.0, 95.5% | 1,441, 1,305, 1,147 | 116, 163, 99 | 81, 114, 30 |

Notices do the work: on two seeds they remove 60 and 75% of those misses. On seed 1 they removed few, though p99 fell as much, so the
calls went round quickly and were still late. Hedges add nothing to the on-time share, and can't: one leaves after 50 ms at the
soonest. They trim the tail (p99.9 of 475, 429 and 66 ms against 918, 530 and 70), and they are all there is over plain HTTP or when
entry and standby go silent together. So both stay.

## Wrong guesses
- **The standby belongs in another domain.** That is safest, but the hop takes 6 ms rather than 2, and a call has about 2 to spare
  (an offline model of placement showed it). The standby is now in the entry's own domain. A third entry, in another, is
  connected only when one of the two is out or both fail a call.
- **Tell every entry that takes over which groups to expect.** During an outage that would move thousands of groups to the standby and back.
  Only a change of cell, or a return, is announced.
- **Use the best entry that is connected.** At a change of cell the new standby sometimes connected first, and the client stopped there,
  drawing its groups along. A watch test that hung showed it. The old entry is now kept until the new one is ready.
- **A cut-off entry is out for everything.** A causal token that names a `local` write can be met only at the site that holds it.
  So a client stays with that site for that group. At first it let go on leaving the cell: the history of seed 2 has a player who
  saved one write locally, moved, and got `session_behind` for the next 15 s. The site is now held as long as a group needs it.

## Two entries that accuse each other
Listing late calls by entry showed cells whose players used their third entry, 6 ms away, for a whole outage. Their own entry had been out earlier, and
had come back just as its standby went out. The standby's last word, that the entry was silent, could then never be taken back, so each stood accused by the other.
An accusation now ends when the accused says, later, that it has returned. In 180 s of the far town the late calls from cells that were out fell from
4,745 to 2,525, though the two runs also differed in the machine's load.

## A budget for hedges
At 413 nodes an overloaded cluster was sent 1.6 times its load ([scale.md](../measuring/scale.md)): every entry looked silent. A client now hedges
two calls and then one in ten. A call that has used half its time may always hedge, so none fails for want of it. This was tested with
scripted entries, and not measured at that size.

## An idle client does nothing
Every client used to act on a notice at once: it attached to a third entry, and announced its groups when its own was back. Most
make no call in between. In the half second after the players' return, 16 of the cell's 214 calls were late, and 27 elsewhere; now that
an idle client acts with its next call, 0 and 6 (one far metro, twelve outages).

## What remains
If that site is dead as well, the client's kept writes go to the next site, but its token still names the old stream, and calls to that
one group are refused until the site returns or is wiped. Dropping the token would answer them, and could show the player less than
it has seen.

## Many clients in one process
A link to an entry publishes immutable snapshots of what it knows, and each client holds a pointer to the last one that has reached
it through its own injected delay. So clients share sockets and not knowledge, and have no goroutine or timer while idle. A client
with one entry and one group takes about 830 bytes (`BenchmarkPlayersAtAnEdge/shared-socket`). One thing is kinder than life: attaching
to a shared socket costs a client one round trip, where a new TLS WebSocket takes four. The old entry serves it meanwhile.
