# When a node refuses calls

This rule has since given way to [one for all overload](overload.md).

## The problem

`tagalong bench level/causal/http` failed 9,000 calls in one run and 4,055 in another, and a strict run over HTTP failed 170. The benchmark
didn't say why; it now does. The causal ones were `overloaded`: "node n-e03 is 140ms behind". A node refused every call while its oldest event had waited 100 ms.

But each entry had only 341 callers, with one call each. Stacks taken whenever the backlog passed 90 ms, 32 times in 20 s, showed no wait
for a lock or the disk. The turns were taking pushes and feeding copies: causal work that was put off, and falls due for many groups together.
Refusing calls does nothing for such a burst, and a caller that tries again at once is refused many times in it.

I didn't meet the strict failure again, so its cause is a guess: any stall of 100 ms had the same effect.

## Options

| rule | verdict |
| --- | --- |
| A higher limit on the backlog | Under a real flood, every accepted call would wait that long |
| Refuse once the backlog has stood for a while, as CoDel does | A flood queues unchecked meanwhile. Not built |
| **Refuse at 100 ms if over 1,024 calls are in flight, and otherwise at 1 s** | A flood passes that count at once, and meets the old limit |

The same 20 s, with backlogs of up to 239 ms, failed no call under the new rule. In five alternating runs of 8 s, the old rule failed
6,859, 0, 0, 226 and 139 calls, and the new one none. The bursts remain, and show as a write p99 of 100 to 220 ms.
The number 1,024 is a choice, not a measurement.
