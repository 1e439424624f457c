# The crowd, beside the sixth release

e568804f and 7222314e took turns on one virtual AMD EPYC of 32 cores with warmed memory, each with its own generator: `experiments/crowd/play BIN BIN flaky 20` and then `park 180`.
Each cell is the share on time, the share refused, and in brackets the time stolen, all in percent.

| case | seed | e568804f | 7222314e |
| --- | --- | --- | --- |
| `flaky` | 92101 | 97.8; 0 (0.15) | 95.1; 0 (12.2) |
| | 92102 | 80.4; 6.1 (11.2) | 99.4; 0 (0.12) |
| | 92103 | 97.3; 0 (0.20) | 98.2; 0 (0.04) |
| `park` | 92101 | 54.5; 5.4 (18.2) | 92.0; 0 (1.75) |
| | 92102 | 46.9; 29.7 (19.7) | 90.4; 0.5 (0.09) |
| | 92103 | 87.7; 0.4 (0.09) | 61.5; 7.5 (8.1) |

The four runs that refused over 5% failed their floor on answers, and the others passed.

**Only one pair met like hosts,** and there a third fewer calls were late, at 340 µs a call against 396. So a gain is likely and not shown, and both goals are missed.
A park on a host that steals 8% still collapses, and refuses calls. We didn't see whether its cores were idle then.
