# A spare beside a slow peer

## The problem

On 35 virtual machines, 78% of late calls had no outage near them. Reads that need no peer were 0.4% late, and writes 3%. The late cells were not those whose hosts took most time:
one with 13% stolen had every causal read on time, and a calm one beside a noisy neighbour had a tenth of its writes late. So the stalls are short, and they add up along a commit.

[The hedge](../consensus/nearest-quorum.md) could not help. At a round trip of 7 ms it leaves after 10, and its answer comes after 18. And its grace grew with the node's own stalls, so a noisy node hardly hedged.

## Noise that can be repeated

`BenchmarkDistrict` in the simulator plays the game's mix on 18 edges, with phones that heed notices. Its hosts stall each node, disk and network at separate moments, for 1 to 12 ms and one time in forty up to 50.
Half of the machines lose under 1% of their time, and the worst a quarter. We fitted those shares to the real run, so the agreement of the first two rows below proves nothing.
In the runs below its calls didn't mark their IDs as fresh, so bounded reads went to the owner. That has since been mended, and a calm call takes 2.8 frames.
`tagalong fault stall` does the same to a real process, but not to its disk or network.

    go test ./internal/tools/sim/placement -run none -bench 'District/^noisy$/far-18$' -benchtime 1x

## Options

Six seeds of 20 s, at e35c836 with each change. Late calls in percent:

| | strict write | causal write | bounded write | all | frames a call | syncs |
| --- | --- | --- | --- | --- | --- | --- |
| the real machines, "queueing" only | 2.5 | 2.6 | 4.5 | 1.7 | | |
| before | 2.66 | 2.03 | 4.38 | 1.77 | 3.15 | 0.78 |
| the hedge ignores the node's own stalls | 1.90 | 1.98 | 3.80 | 1.46 | 3.49 | 0.87 |
| a spare at once, beside a slow peer | 1.28 | 1.20 | 3.18 | 1.05 | 4.00 | 1.00 |
| **both** | 1.28 | 1.18 | 3.12 | 1.04 | 4.11 | 1.04 |
| and the slow peer isn't asked, if others will do | 1.26 | 1.22 | 3.04 | 1.04 | 3.99 | 1.00 |
| both, and no sync is put off | 1.23 | 1.18 | 3.11 | 1.04 | 4.11 | 1.44 |
| that, with a spare for every call | 1.19 | 1.16 | 3.07 | 1.02 | 4.31 | 1.49 |

A peer is slow while the worst of about its last thousand answers would have made a call late. The owner times whole answers, since a node can't see its own network stall.
With calm hosts no peer is, and the counts are the same as before.

Leaving the slow peer out saved only 3% of frames, since to a noisy owner every peer looks slow. It is `experiments/slow-peers/choose.patch`.
What is still late is mostly at an entry that stalls itself, which [no spare can help](diverting.md).

## The price

The first real run had 27% more frames and 29% more syncs, on machines that were half busy, and showed no gain outside its hottest cell. It was at Lanternfield's spacing, where we had not tried the spare.
There a hedge is in time, and the simulator agreed that a spare adds little. These rows are of a later commit, at which those bounded reads also asked a quorum:

| `far-18-dense`, noisy | on time | frames a call | syncs |
| --- | --- | --- | --- |
| the hedge asks every seat; a spare beside any slow peer | 99.21% | 4.53 | 1.10 |
| the same hedge, and no spare | 99.11% | 3.92 | 0.96 |
| the hedge asks near seats first, and no spare | 99.09% | 3.60 | 0.89 |

Each hedge had also asked the regional, and so had every call for 100 ms after it, though no call can be on time that way. A far seat is now asked once the call is late.
A spare is asked only if two round trips and the hedge's grace don't fit in the call's time, and neither node is strained. At the wider spacing that is as punctual as before, with 4% fewer frames.
Remembering 128 answers in place of 1,024 saved a further 9% of frames there, and made 0.17 points more late.

On real processes (`experiments/slow-peers`), three of nine edges lost 8 to 15% of their time. The newer build has other changes too, and each figure is one run:

| seed | on time: e35c836 | with the spare | CPU a call, µs | syncs |
| --- | --- | --- | --- | --- |
| 32 | 98.74% | 99.15% | 735, 859 | 0.86, 1.08 |
| 31, whose busiest edge stalls; a simulation took the newer build's cores meanwhile | 98.63% | 98.15% | 726, 936 | 0.85, 1.18 |

**No gain has been shown on real machines.** A metro there was 87.1% on time against 91.9% before, on hosts that took 5.7% of its time against 2.3%, and with [faults in diverting](diverting.md#what-failed) that were mended afterwards.
On 20 machines at Lanternfield's spacing, where few spares are now asked, it was 94.8% with them and 94.5% without, on hosts that took more time. That is within the noise.

## Wrong guesses

- That [syncs which wait](../storage/shared-syncs.md) spend time that these calls lack. They end when the far seat's answer is due, and never putting one off gained nothing for 39% more syncs.
- That [paced turns](../call-cost/paced-turns.md) do. An edge whose calls miss narrowly doesn't pace, so we left that alone. The simulator has no pacing, so this is argued and not measured.
- That a client should hedge sooner. Its second entry's answer takes 22 ms from the moment that it is asked, so the hedge would have to leave before the first answer is even due. That is every call twice, and a strict one needs the same owner anyway.

## False verdicts

A metro of 400 edges gave 8,774 verdicts in 90 s that were soon taken back. Nine in ten came from 323 stalls, each judged by some 25 neighbours, and the node was back 20 ms later at the median.
Half of the judges had not heard from it for 200 ms, so nothing of theirs was waiting. But each false alarm made a node more patient with *all* its peers, and a standby's true verdict took 42 ms at the median, where a quiet one's takes 25.

A neighbour with no business at the node now gives it the time of an ordinary probe, and hurries only if it sends something. And a node that keeps a pulse is judged without the patience that others have earned.
In the simulator one stall of 60 ms brought 20 verdicts, and now at most 10. The metro's next run, on noisier hosts, had as many as before.
We have not measured what either change gains in calls on time. It can't be much, since the blind moments are about 1% of an outage's calls.
With 1% of packets lost, the simulator's noisy hosts were 98.15% on time against 98.23% without, before any of this. So [doubling](lost-packets.md) does its work, and the rest is the noise.
