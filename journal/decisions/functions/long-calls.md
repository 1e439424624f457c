# Sharing the turns and the workers

## The problem
Four faults, each of which let one player make the others late.

| fault | cause |
| --- | --- |
| One large inventory sent everyone's lists to the workers, behind its own | "Large" was a mark on the method, and a function's calls waited in one line |
| Calls just short enough for a turn took all of the node's thread | Only calls that overran were rationed |
| A call that grew its memory started again, and its instance was thrown away | The engine can't shrink a memory |
| A slow read ran two or three times | The client's hedge reached the same owner |

## Where a call runs
| option | why, or why not |
| --- | --- |
| Every call on a worker | Two wake-ups and a snapshot of the store for a call of 5 µs |
| Move a running call to a worker, and waste nothing | Every call would need a stack and a thread of its own to leave, for a saving of at most 2 ms on a wrong guess |
| **Guess from the last call of that method on that group** | Chosen: work grows with the keys visited. A new group is guessed from the method's last few calls |

I built only the last. The guesses fill a fixed table of 32 KiB, which a method that has always been light never touches.

A *light* call costs less than the hand-over, and always runs in the turn. *Medium* ones have a third of the turns' time between them, and go to workers beyond it.
Weight goes by fuel, since time is noise on a busy machine; time is the backstop for code that is slow for its fuel.

## Who has a worker
Time is shared by start-time fair queueing, among functions and then among each one's players. Nobody is counted as more than 6 ms behind, so a newcomer passes a long call, and idleness earns nothing more.
Calls on workers no longer keep to one thread, which only served a cheaper reset, so a hand-over is a switch of goroutines.

A seeded test of the shares failed at once: one player had 0.6% where 17% was due. I blamed the order in which calls get memory, and changed that, and it still failed.
The cause was a comparison that wasn't an order: functions that were level were ranked by their calls' ages, across players.

A worker also yields its core every 0.5 ms. Beside saturated workers, the others' p99 was 12.9 and 9.6 ms without that, and 6.7, 5.4 and 14.6 with it; the last was on an overloaded machine.
It costs long calls about a tenth of their rate when other programs want those cores, and cost a third in that run.

Workers have all cores but one. Go polls the network only from an idle processor, so with every one in a guest a call could wait 10 ms to be read. I didn't try more processors than cores.

## Memory
The engine tells native code a memory's length whenever it grows. So the reset cuts the length to a page under the snapshot's, and grows it by one. Written pages stay resident and are zeroed.
A call may now grow 2 MiB within a turn, and past its 16 MiB on a worker without starting again, if the room is free.

On 128 MiB, room for one call of 64 MiB had also let in four of 16, and the audit's node peaked at 135 and 143 MiB. With two, and the large call alone, it peaks at 110 to 116.

## Hedged reads
An attempt joins a running read if it has the same ID, caller, method and argument, and the group hasn't changed since that run began.
The first version also let attempts of one call join across a write, since the call as a whole began before it. No caller saw a stale answer. But the checker holds each attempt to its own
sending time, and five of seven saturated replays failed. We kept the checker as it was: one request over HTTP is a call like any other, and should need no such excuse.

## Results
`tagalong bench go ts`: 500 ordinary calls/s beside one neighbour, with four nodes and the load on four cores of a busy machine. The share of the ordinary calls that were in time, in Go and then TypeScript, in each run.
The first two columns have the same SDKs. The last has the faster ones too.

| the neighbour | before | the queue and the ration | now |
| --- | --- | --- | --- |
| lists 2,000 items every second | 99.0; 100 | 100; 99.92 | 100, 96.4, 100; 100, 99.96, 100 |
| keeps the workers busy with calls of 30 ms | 94.0; 95.0 | 100; 98.7 | 100; 99.76 |
| writes to one group 5,000 times a second, each nearly a turn long | 15; 98.9 | 96.3; 99.96 | 99.84, 99.92; 99.04, 100 |
| long calls alone: cores in use | 2.8; 2.9 | 3.1; 3.0 | 3.1; 3.0 |

I didn't find the cause of the run at 96.4%; other programs were using the same cores and disk.

The ration has a price. The neighbour's one group took 2,950 writes a second in Go when it could have the whole thread, and takes 2,000 now, since each waits for a turn to hand it to a worker.
It also exposed a fault: each slow write had all that waited behind it prepared again. Leaving them alone took the edge from 159 and 187 MiB to under 92.
