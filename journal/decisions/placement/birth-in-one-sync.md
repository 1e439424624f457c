# A minted birth waits for one sync, not three

**Problem.** Births are 0.24% of the district's calls, and on 32 quiet cores only half to two thirds were on time: their median was 17 to 18 ms, against 12.3 for a write. That alone is all the lateness that a run may have.

**Cause.** We had thought that [a minted birth](minted-names.md) cost a write and one more sync, and blamed [pacing](../call-cost/doorbell.md) for the rest. It cost two more, and on a busy edge each first waits out the sync in flight.
The simulator's test let that pass, because a sync "of 2 ms" there takes from 0.5 to 2.

| in series | why it was there | why it can go |
| --- | --- | --- |
| The owner syncs before it sends | The first round has no election. An owner that forgot it could begin that round again, under a ballot below a write that another seat still holds | The name shows which run it was minted in. Only that run may lead the first round, and any later one holds an election |
| The other seats sync | | It stays, and the owner syncs meanwhile |
| The owner syncs its testimony | An unlisted group passed for one whose seats are changing, and those may not rely on [claims](../consensus/one-sync.md) | The name fixes the first config, as the directory does for a chosen name, whose birth always had claims. A roll call already finds a group that is known only by a claim |

So a birth is now an ordinary write. One that is forwarded, since its name was minted in the player's last cell, gets the short cut too. No message or record changed.
It begins at cluster version 6, since a node that went back to an earlier release would not keep the rule about runs.

| the simulator's far city, 2 ms syncs, 100 births | median, ms | worst |
| --- | --- | --- |
| three syncs | 12.5 | 17.8 |
| **one** | 10.2 | 15.6 |
| a later write, which is the floor | 10.3 | 12.9 |

`go test ./internal/tools/sim/moves -run NoLongerThanAWrite -v` prints the last two.

**When the first seat is out.** On real nodes (`far-32-dense-2ms`, `commute` at 1,200 calls/s with four times the trades, four cores) 751 of 770 births were then on time. Twelve of the other 19 were in a cell that was out.
They waited 7 ms for an election, since an unlisted group could not be taken by a bid, for the same wrong reason. Now it can: of that seed's 17 births in such cells none is late, and 767 of the 770 are on time.

**On paced edges.** `steady` on `far-6-dense-2ms` at 2,400 calls/s with own sockets, for 35 s on four cores, one run each. The later build here and above has [shorter waits for clients](../call-cost/clients-end-a-gap.md) and other work too.

| | stolen, % | births on time, of 197 | their p50; p99, ms | a strict write's | µs a call |
| --- | --- | --- | --- | --- | --- |
| three syncs | 1.4 | 160 | 16.0; 23.9 | 10.7; 16.1 | 502 |
| one | 0.8 | 196 | 8.7; 13.8 | 9.5; 13.7 | 505 |

**What I got wrong.** At first a seat took any such update. But an owner can now forget a birth that it has sent, and say in a roll call that the name is unused. If the update arrives after the name has lapsed and been born elsewhere, it begins a second group.
I found that by reading, after 3,300 random runs had passed. So a seat that may no longer bear the name unlisted takes only a birth that its sender has synced.

**Not chosen, on paper.** A restarted first seat could wait for the others' claims, and lead the first round if there are none. But a killed process is excused an absent seat's word, and that seat may hold the write.
Every birth could also be a bid, which takes a third message delay.

**Cost.** A name from before its first seat's restart needs an election. It nearly always did, since that seat must first ask the directory.

**Tests.** `firstround_test.go` in the simulator, with the mutants "later run leads a minted name's first round", which loses an acknowledged write, and "unsynced birth is taken after a lapse".
