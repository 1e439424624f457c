# Beside a slow disk, clients end a gap and peers don't

**Problem.** With [pacing](doorbell.md) always on, 3% of the district's bounded writes were late on 32 quiet cores. Their median was 14.3 ms of the 18 that the radio leaves, and that of other writes 12.3.

**Cause.** We had reasoned that to wait during a sync costs a write nothing. That holds at a follower. A client's write could be on its way to the owner or the other seats meanwhile, and it lay unread for up to 2.5 ms.
No bell helps there, since only the node can tell which calls are short of time.

**Choice.** While syncs take over 1 ms and follow each other, a client ends any doze of more than 1.3 ms. Clients' sockets have a tier of their own in the poller, so peers go on gathering.
This replaces the rule that left no gap for 4 ms after such a sync.

## In the model

It is [the doorbell's](doorbell.md#how-it-was-measured), with slower turns (80 µs, and 90 an event) and more stalls, until its medians were near the real ones. Groups don't move while it counts. The variants are in `experiments/paced-turns/clients.patch`.
A row is 40,000 calls, of which 2,800 are bounded writes. Two figures are two runs.

| | wake-ups a call | frames | median, ms | late, % | bounded writes late, % |
| --- | --- | --- | --- | --- | --- |
| before | 1.11 | 3.16 | 10.2 | 0.41, 0.46 | 4.8, 5.9 |
| ring owners that have 3 ms more to spare | 1.11 | 3.13 | 10.2 | 0.37 | 4.5 |
| that, and ring the seats of a short cut | 1.23 | 3.65 | 9.7 | 0.24 | 2.8 |
| that, and hurry from 11 ms | 1.24 | 3.21 | 9.8 | 0.29 | 3.5 |
| that, and hurry from 9 ms | 1.47 | 3.34 | 9.2 | 0.21 | 2.6 |
| gaps of 1.5 ms, even during a sync | 1.59 | 3.38 | 8.9 | 0.08 | 0.8 |
| **clients end a doze of over 1.3 ms** | 1.30 | 3.38 | 9.5 | 0.11, 0.14 | 1.3, 1.8 |
| or any doze | 1.30 | 3.43 | 9.2 | 0.08 | 0.9 |

The middle three each build on the second row. These build on the chosen one:

| | wake-ups a call | frames | median, ms | late, % | bounded writes late, % |
| --- | --- | --- | --- | --- | --- |
| ring more owners | 1.30 | 3.46 | 9.4 | 0.11 | 1.3 |
| ring the seats of the longest short cuts | 1.33 | 3.52 | 9.4 | 0.09 | 1.0 |
| keep the rule that it replaces | 1.42 | 3.45 | 9.0 | 0.12 | 1.2 |
| put off no sync to share it | 1.30 | 3.44 | 9.4 | 0.19 | 2.0 |

## On real nodes

`replay steady` with own sockets on `far-6-dense-2ms`, on four cores with 0.5 to 0.6% stolen. Six variants took turns of 0.4 s in one city, for about 110 s. There were three runs, at 2,400, 2,400 and 3,000 calls/s.
CPU is the trimmed mean of each round's ratio, and is good to about 3%. Times are the differences from the unchanged rules in the same run.

| | runs | CPU | a strict write's p50; p90, ms | a bounded write's |
| --- | --- | --- | --- | --- |
| gaps of 1.3 ms | 1 | 1.13 | −1.2; −1.7 | −1.4; −1.4 |
| hurry from 11 ms | 1, 2, 3 | 1.00, 1.03, 0.97 | −0.3; −0.9 | −0.8; −0.9 |
| hurry from 9.5 ms | 2 | 1.05 | −0.7; −1.1 | −1.3; −0.8 |
| clients end any doze | 1, 2, 3 | 1.05, 1.04, 1.04 | −1.2; −1.5 | −1.3; −1.0 |
| that, with the old rule kept | 1 | 1.10 | −1.5; −2.0 | −1.7; −1.5 |
| **clients end one of over 1.3 ms** | 3 | 1.03 | −1.5; −1.2 | −1.6; −0.9 |
| or of over 1.8 ms | 3 | 1.02 | −1.2; −1.0 | −1.3; −0.9 |

All but the first row also rang more owners, which is left out. The late share told nothing here: nearly all late calls met stalls of 30 to 80 ms, about five seconds apart, under whichever variant had its turn.
In a later run, such stalls were mostly log writes that took 13 to 30 ms at several nodes together, and only one was inside `io_submit`. So they come from the machine or its one disk.
