# A refused repeat left an earlier client's strict write free to land

**Found by** an independent tester (a model), reading the clients. It was shown in the simulator, and not on real processes.

**How it showed.** The network delayed a write for longer than its app took to restart. The new client repeated it under its ID, was refused, and saved its next write. The first attempt then arrived, and ran last.

**Cause.** A fence stops one call, by its ID and nonce, and leaves the ID free for a repeat. The new client doesn't know the first one's nonce.

**Fix.** An owner that refuses or calls off a write under its program's own ID also stores a *wide fence*. That stops every ordered attempt under the ID whose session is older than the fence.
Such an attempt gets `out_of_turn` and a new session. A living client sends it again at once, as all released ones do. A client that has ended never does, so no clock is needed.

A repeat may also fail without reaching the owner. The client then calls it off before its next write. It may not know the group's level yet, so that call-off isn't firm, and a causal group answers it at once. [Stops](late-write-passes-after-64-failures.md) have since replaced it.

| not chosen | why |
| --- | --- |
| Spend the ID for good | A purchase that was refused for want of gold must run under the same ID later |
| Order the attempts by their clients' clocks | A phone's clock may be ahead by more than its restart takes |
| Call off every failed write under such an ID | A server that makes its own IDs would leave a call-off for each call of an outage or an overload, and its writes would wait behind them all. Repeats come first after a restart, so a client does it for a group's first 64, which leaves [a gap](late-write-passes-after-64-failures.md) |

**Tests.** The stories "a strict write arrives after its repeat was refused" and its three neighbours, and the conformance stories "a repeat that no owner has answered is settled too" and "an ID that was refused runs later through another client".

**Cost.** In a strict or bounded group, a refusal under a program's own ID is a commit, and leaves one record. Another client's later call under that ID takes a round trip more.
