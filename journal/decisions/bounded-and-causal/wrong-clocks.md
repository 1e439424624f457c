# A wrong wall clock expired keys

Safety doesn't rest on wall clocks, we said, and the simulator agreed. Then we cut the power to three machines under load and set
one's clock 20 minutes ahead. Strict and bounded groups were right. The checker failed 25 neighbourhoods: their presence entries,
which live ten minutes, were gone. To a player that is lost data.

| attempt | the corrected time was | result |
| --- | --- | --- |
| 1 | the median of a node's own clock and its last eight peers' | 25 groups wrong. Neighbours shared the machine, and outvoted the rest |
| 2 | the median of the regionals' | 11 groups wrong, after the second power cut: a restarted node went by its own clock until they answered |
| 3 | the same, with the correction kept on disk, and nothing falling due until they have answered or 2 s have passed | passed: 466,216 operations |

The faults, their times and the seed were the same in all three.

We considered making a key wait for the group's monotonic age as well, as request IDs do. That age is only a lower bound, and
loses all the time before a takeover, so a long-lived key might never expire. Expiry and timers therefore still trust most of
the regionals' clocks, and docs/guide/guarantees.md says so.
