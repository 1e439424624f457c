# A read that brings its own vote

## The problem

At 2,000 calls/s on three nodes, `perf` put 60% of the CPU in the kernel, and 27% in sending alone. So the cost of a call is its frames.
A forwarded read took four: the call, the owner's question to a follower, the answer to that, and the reply. Yet its entry was
itself a follower, and could have answered the question before it was asked.

## Options

| | frames for a read that enters at a follower | rests on |
| --- | --- | --- |
| ask a follower | 4 | nothing |
| a lease | 2 | clocks, which safety here never does |
| one question for all of a peer's groups | 4, and fewer messages at saturation | a count of each peer's raised promises; not built |
| **the entry sends its promise with the call** | **2** | nothing |

## Why it is safe

A read is linearizable if its state commits, and a quorum had promised nothing higher at some time after the read began. The owner's
own question is one way to get such a time. The read's arrival at its entry is another. So the entry's seat adds its ballot and its
config's number, on the conditions on which it would answer an update, and the owner counts that as it would the answer.
An assent serves one read and no other, since it may be older than they are. With five seats it isn't a quorum, and the owner asks as before.

Two stories catch its mutants: a repeat that reaches a deposed owner, and an entry that has restarted on an old disk.

## Measured

48 groups at 2,000 calls/s, three alternating runs. Acks that one node received for each function it ran fell from 1.5 to 1.2.
CPU a call was 496, 445 and 552 µs without, and 451, 490 and 452 with, which is within the machine's noise. The median read went from
0.61, 0.53 and 0.81 ms to 0.50, 0.56 and 0.51. I kept it for the round trip that it saves where there is a real network.

## What went wrong

At first any resident seat checked that it was vouched for. That check also asks to be, and a node's first calls to the root now made it ask
in the moment of its start. In the simulator those nodes were vouched for later than before. No test failed, but another story stopped
catching its mutant. Now only a seat that has been sent an update in this run assents.
