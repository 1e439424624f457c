# What a move costs, to its nodes and to its neighbours

## Messages

We took a move for about seven writes. Counting in the simulator gave 215 to 251 messages for a move to four new seats, where a write takes 8.
A learner has caught up only once it answers a fresh ask, and each enlistment, each finished snapshot and each timer made that ask as a read, of all eight seats.
Now only the seats that the change waits for are asked, once. The new order of succession rides on the handoff, in place of a write of its own.

| messages, with the idle cluster's own in the same seconds | before | after |
| --- | --- | --- |
| handoff among voters | 49 | 35 |
| move to four new seats | 215, 251 | 117, 121 |

What is left is the protocol: snapshots, a joint config, a restamp, the new config, its publication, and the note that it was published.

At leisure a move takes about a second, and meanwhile calls get no short cut. We put a few calls of 18 to 19 ms on the tram trace down to that. A group that had 30 calls lately is moved at once.

## The calls that meet a handoff

`handoff` showed 7.3 ms at p99, between owners 6.6 ms apart, and we blamed a sync at each owner. A list of the calls showed otherwise:

- **Away from the caller**, a call went to the next owner while the handoff still waited for its sync. It was sent back, and crossed a third time.
  An owner now names itself until the handoff has left, and tells a far caller only then. In the simulator, with syncs of up to 1.6 ms, the worst of 40 such moves fell from 17.4 to 14.2 ms.
- **Toward the caller**, the seven or so calls that are on their way each go there and back. With the data in memory, and so no sync to wait for, p99 was still 6.8 to 7.6 ms.
- A run's first moves change seats, and make much of its last percent.

| option | gain | verdict |
| --- | --- | --- |
| Neither owner waits for its sync (`experiments/handoff`) | In the simulator, 0.5 to 1 ms of a move's worst call with syncs of up to 1.6 ms, and 0.1 at most with 0.4 | No. We found no flaw, but it was not swept, and a ballot could then be known to others and forgotten by its owner |
| The entry is told ahead, and holds its calls | The first call held waits as long as one that is sent back | No. An enlisting doesn't say whether the handoff follows at once, so some calls would be held for nothing |
| **The new owner repeats its own calls that are on their way** | Half as many calls are over 3 ms late. One run of 60 s each, data in memory: 6.4 ms at p99 against 6.8, and 5.2 against 6.5 from the fourth move on. Six shorter pairs, on a busy machine, showed no clear gain. Three of 40 s on a quiet one, on disk: 6.9, 6.6 and 6.4 against 7.2, 7.0 and 7.0 | Chosen. A refusal of such a call waits for the other attempt, or it couldn't say that nothing was applied |

No design spares the first of those calls its round trip: it must wait for the state that the call before it left at the old owner.

## Links

The first test of capped links forced 6,000 moves a minute, and no link carried over 1 Mbit/s: the groups were small, and went to a neighbour that had a seat already.
`surge` moves uncalled groups of 1 MiB across the metro. Each move copies 3.3 MB on average, which fills its sender's link for a quarter of a second.

One far metro with `link_mbit_s = 100`, `--players 5000 --rate 750 --duration 40s --seed 3`, all nodes on one disk; one run each:

| p99 at the player, ms | all calls | strict writes | strict reads | copied |
| --- | --- | --- | --- | --- |
| `steady` | 22.9 | 23.2 | 24.6 | 0.5 MB |
| `surge`, 240 moves a minute | 23.4 | 23.6 | 24.8 | 501 MB |
| `surge`, 900 moves a minute | 24.6 | 25.8 | 22.0 | 1,920 MB |

We expected to find pieces of 128 KiB in the way of calls, and found nothing to fix. Pieces have a connection of their own, and at 900 moves only writes suffer, which
points at the disk that all 35 nodes share. With the data in memory, 240 moves gave 22.2 ms against 22.5.
The result assumes fair queueing, as the injected cap does. Behind one FIFO queue a call could wait 10 ms for each piece.
