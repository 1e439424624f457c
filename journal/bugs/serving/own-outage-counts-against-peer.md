# A node's own outage counted against a peer

**Found by** tracing a dip in long runs of `commute`: for some minutes, frames a call rose from 3.4 to 5.0, and then fell again.

**Wrong guesses.** Travel peaks in those minutes, so we expected seats and sites that had been left behind. The metrics showed offers and votes, and we blamed pacing, which lowers the bar of the short cut.
But one edge got three times as many offers as it had calls, and each offer had two votes. That is a group of three seats: a shard of the directory.

**How it showed.** 000ae3dd on `far-9-dense-2ms`, with 13,000 players, 2,000 calls/s and seed 7101, on four cores. The first windows of 30 s:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| repairs | 0 | 5,291 | 225 | 0 | 0 | 0 | 0 | 0 | 0 |
| offers a call | 0.01 | 0.00 | 0.18 | 0.52 | 0.03 | 0.00 | 0.22 | 0.20 | 0.02 |
| frames a call | 3.7 | 3.4 | 4.5 | 6.3 | 3.7 | 4.0 | 4.8 | 4.5 | 3.6 |

The regionals got 33,000 calls in the fourth, against some 400 in a quiet one. No outage lasted over 30 s, so nothing needed repair.

**Cause.** A peer was *lost* 35 s after the verdict on it. An edge that went out while a peer was down missed that peer's return, and on its own return took both outages for one.
It began a repair and a scrub, and told the peer to audit its seats, so both asked the directory about their seats. If the peer happened to be out again, it was replaced in thousands of idle groups.
One edge went from owning 5,700 groups to 600, and didn't get them back. The seed's order of outages decides when that happens, which is why every run of one seed dipped in the same minutes.

**Fix.** The 35 s count from the verdict or from the node's own return, whichever is later. They count only up to its last tick, since only a tick shows that it has been paused.
To subtract the node's own outage would not do: a peer that was out for 27 s before it, and for 17 s after, would still be lost.

**Test.** `TestANodesOwnOutageDoesNotCountAgainstAPeer`. Without the fix all its 200 groups are repaired, after a pause and after a cut.

**The dip is gone** in [two long runs](../../decisions/storage/long-run.md) with the fix. Minutes 5 to 9 had 3.6 to 3.9 frames a call, against 3.5 in minute 2, and nothing was repaired.
Both were on six edges with seed 1, so their order of outages is not that of the run above.

**A bug of that fix.** A node that went out more often than every 35 s never replaced a peer that was really gone. It now also keeps a clock that stands still during its own outages,
and a peer that has been down for 70 s by that clock is lost too. With 35 s there, the two outages above would be taken for one again. `TestANodeThatKeepsGoingOutStillFindsAPeerLost` fails without it.

**Cost.** A node that has been out replaces a peer which is really gone after up to 35 s more of listening.

**What is left.** After an outage that really lasts over 35 s, the audit still asks about each seat by a call of its own.
