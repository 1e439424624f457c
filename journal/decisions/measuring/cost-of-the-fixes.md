# What the fixes since the fourth release cost the district

Several fixes lie on a call's path: the gate on the time, confirmed answers from records, and the lease on the catalog. So the district was played on both builds in turn, on one 32-core AMD EPYC that ran nothing else.

```sh
tagalong up --city far-32-dense-2ms --dir district &
tagalong replay commute --dir district --size lanternfield --players 106000 --rate 16000 --duration 60s --own-sockets all --sample 0.02 --seed 46101
```

| build | on time, % | stolen, % | nodes' CPU a call, µs |
| --- | --- | --- | --- |
| 1ba3f3f8 | 95.73, 99.74, 99.78 | 6.8, 0.2, 0.0 | |
| fcd8e256, with about half of the fixes | 99.60, 99.81, 99.79 | 1.2, 0.1, 0.0 | |
| 1ba3f3f8, again | 98.50, 99.78, 99.80 | 0.8, 0.0, 0.0 | 646, 516, 525 |
| dd896cab | 99.78, 99.27, 99.65 | 0.0, 0.0, 0.1 | 567, 540, 544 |
| 1ba3f3f8, a third time | 98.55, 99.48, 99.80 | 0.4, 0.8, 0.1 | 639, 610, 562 |
| 58a08d53 | 98.56, 99.65, 98.84 | 2.2, 0.3, 0.0 | 662, 614, 574 |
| 1ba3f3f8, a fourth time | 98.81, 99.73, 99.76 | 0.1, 0.0, 0.0 | 618, 547, 545 |
| be7548a5, where each timed write has a witness | 99.53, 99.67, 99.49 | 0.1, 0.0, 0.0 | 622, 601, 618 |
| 1ba3f3f8, a fifth time | 98.80, 99.72, 99.77 | 0.1, 0.0, 0.0 | 627, 551, 526 |
| d982ec29 | 99.55, 99.69, 99.73 | 0.1, 0.0, 0.0 | 632, 586, 580 |

Every call was answered, and every check passed. In the two pairs with nothing stolen, dd896cab took about 4% more CPU, and had 0.15 and 0.5 points fewer on time. That was not traced. 58a08d53 took 1 to 4% more CPU. Its last run had a point fewer on time, by queueing, which was not traced either.
be7548a5 took 10 and 13% more CPU in its last two pairs, and had 0.06 and 0.27 points fewer on time. [The witness](../../bugs/time/lagging-caller-hides-a-freeze.md) is the likely cause, but was not timed by itself.
