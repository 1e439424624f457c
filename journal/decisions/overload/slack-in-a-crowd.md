# Slack in a crowd, and paced huge pages

## The problem

[A crowd](crowd-in-an-outage.md) of 20,000 players on `far-6-dense-2ms` is 98 to 99.3% on time with nothing out. The goal is 99.9%, and **it was not reached.**
A write has 18 ms beside its radio, and takes about 12. So we guessed that a quicker commit would gain most.

## Where the time goes

We listed every call of `steady` with its `Timing`, beside each long turn, wake-up, disk write and making of a huge page. That adds work, so these shares on time can't be compared with the manual's.
In the one 32-core run with no stolen time, a strict write at its owner queued for a mean of 1.5 ms, ran for 0.7, committed in 9.5, and spent 0.8 elsewhere. A forwarded write took 14.3.

That run was 95.7% on time, and 83% of its late calls came in bursts. A *burst* is made of spans of 20 ms in which over 5% of calls are late. In the largest, several nodes at once had turns of up to 12 ms.
Outside the bursts, 1% of calls were still late.

## Three rules, switched within a run

All nodes changed their rule every 400 ms (`experiments/overload/commit-switches.patch`).

- **Two syncs:** a second sync starts halfway through a slow one, if four waiters need it (`two-syncs.patch`).
- **Guests in the turn:** no call steps aside until a turn's guests would take 1 ms (`guests-in-turn.patch`).
- **An earlier fork:** lanes fork from 12 events, in place of 96.

Each cell has two runs. The first is seed 47012, for 24 s at 20,000 calls/s on 32 cores, with 0.1% stolen. The second is seed 47001, for 48 s at 12,000 calls/s on twelve cores of a busy machine, with 1% stolen.

| rule | late, % | late outside bursts, % | a strict write at its owner, ms | its commit, ms | CPU a call, µs | syncs/s |
| --- | --- | --- | --- | --- | --- | --- |
| as built | 4.7, 3.9 | 1.11, 0.68 | 12.5, 12.2 | 9.5, 9.8 | 290, 448 | 2,228, 2,098 |
| two syncs | 3.6, 3.7 | 1.02, 0.77 | 12.0, 11.9 | 9.1, 9.3 | 274, 461 | 3,409, 2,858 |
| guests in the turn | 4.8, 2.8 | 1.04, 0.41 | 12.2, 11.8 | 9.7, 9.7 | 255, 407 | 2,178, 2,112 |
| an earlier fork | 5.4, 3.8 | 0.94, 0.73 | 12.3, 12.1 | 9.5, 9.6 | 292, 462 | 2,262, 2,126 |
| all three | 3.1, 2.0 | 1.01, 0.37 | 11.9, 11.5 | 9.3, 9.4 | 274, 418 | 3,327, 2,817 |

Four more runs on 32 cores had 5 to 7% stolen, and were 76 to 84% on time. Three gave figures by rule: two syncs saved 0.3 to 0.5 ms of a commit, and guests in the turn 7 to 14% of the CPU.
A fifth, and every run of `flaky`, outlasted the time that we had allowed, and gave nothing.

We kept none of the three.

- Two syncs save 0.4 ms for up to half as many syncs again, with no clear gain on time. They also change how the log tells a power cut from damage, which nobody else has tested.
- Guests in the turn save a tenth of the CPU, but were more often on time only on twelve cores. Two tests in `aside_test.go` still expect the old rule. This is the one to take further.
- The earlier fork gains nothing that we could measure.

Together they had a third to a half fewer late calls in both runs. But a few bursts decide that figure, and it is far from the goal.

## Huge pages, one at a time

A node asked the kernel to move its whole heap to huge pages in one call. In traces of the district that took 200 to 350 ms, stalled the node for 70 to 300, and made 500 to 1,100 calls late each time.
It now asks for one page, and rests twenty times as long as that took. No traced turn then took over 47 ms.

| the district for 80 s, on time in % | first pair | second | third |
| --- | --- | --- | --- |
| the whole heap at once | 98.92 | 99.61 | 99.855 |
| paced | 99.61 | 99.76 | 99.838 |

The paced build also had a change to the generator, which was dropped, so this is not the gain of pacing by itself. We kept it for the stalls that the traces showed.

Pacing may not be enough for a crowd. In the two runs above, 824 and 1,308 single pages took over 2 ms, some as long as 22, and such pages were in every one of the largest bursts. They may be a cause, or only share one.
A build with no huge pages had bursts too: 77 against 156 on seed 47012. But that run had 5.6% stolen, lost five seconds in one burst, and was 83.9% on time. On seed 47011, with 5% stolen from each, it had 77.9% against 79.8%.
So that comparison needs a quiet machine. Huge pages [save about 5% of the CPU](../storage/store-layout.md#huge-pages).
