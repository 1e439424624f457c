# One slow regional holds up a whole bulk load

**Found** at the [full size](../../decisions/measuring/rungs-again.md#the-full-size), once [the storm of calls](slow-regional-starts-a-storm-of-calls.md) was mended. After three minutes about 16 of 20 million groups were born, and the parts that we looked at had all but stopped.
The median regional's machine was 74% idle. One had 53% of its time stolen. Four others handled three to five times the usual packets, and three of them had received over a million calls, where most had under 100,000.

**Cause,** by inference. A name's shard is fixed by its hash, so every loader has births for the slow regionals' shards. Those take seconds, and come to fill its window, which also narrows because of them.
A regional that answers at all keeps its shards, unless its syncs are slow. The extra calls are probably the lanes that go round a silent relay, one request at a time, on 1,200 edges.

In the simulator, with one regional of nine slowed and 1,000 births in flight for 10 s:

| its slowness | 1 | 30 | 60 | 120 | 240 |
| --- | --- | --- | --- | --- | --- |
| born | 33,685 | **15,878** | 20,227 | 25,457 | 29,772 |
| failed | 0 | **45** | 0 | 0 | 0 |

So a regional that is nearly dead does less harm than one that is slow.

**Fix.** [A regional that is behind](../../decisions/overload/a-regional-behind.md) loses its shards, and edges relay through another. A request leaves the relay only if its hubs are silent. A loader sets slow births aside.

**Tests.** `TestALoadGoesOnBesideOneSlowRegional`, `TestSeedingGoesOnPastASlowShardAndComesBackToIt`, and the mutant "a hub gives no receipt".
