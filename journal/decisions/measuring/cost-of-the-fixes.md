# What the fixes since the fourth release cost the district

Several fixes lie on a call's path: the gate on the time, confirmed answers from records, and the lease on the catalog. So the district was played on both builds in turn, on one 32-core AMD EPYC that ran nothing else.

```sh
tagalong up --city far-32-dense-2ms --dir district &
tagalong replay commute --dir district --size lanternfield --players 106000 --rate 16000 --duration 60s --own-sockets all --sample 0.02 --seed 46101
```

| pair | 1ba3f3f8: on time, % | stolen, % | fcd8e256: on time, % | stolen, % |
| --- | --- | --- | --- | --- |
| 1 | 95.73 | 6.8 | 99.60 | 1.2 |
| 2 | 99.74 | 0.2 | 99.81 | 0.1 |
| 3 | 99.78 | 0.0 | 99.79 | 0.0 |

Every call was answered, and every check passed. No cost shows, and the first pair differs by its stolen time. fcd8e256 lacks the later fixes to the API's budgets and to messages.
