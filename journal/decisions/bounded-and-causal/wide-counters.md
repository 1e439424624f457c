# A sum past 64 bits

Each of two sites may accept an add that fits, where the two together don't. The counter stopped at the limit, so the result also depended on the order of later adds.

| option | why not |
| --- | --- |
| Give each site a share of the range | It refuses adds that fit, and sites come and go |
| Wrap around | Exact once it is back in range, but wrong until then |
| **Keep the carry** | |

A counter is [an integer in decimal](counters.md), so there was a right answer to hand: a get gives all the digits, and a count or an add fails as it does on any value that is no 64-bit integer.
The carries are stored only when one isn't zero, so other counters are as they were.
