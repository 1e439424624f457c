# A park, and how a test city serves TLS

No scenario had what a real event multiplies: handshakes, first calls, watches and timers. `park` uses the sessions of `day`, one for each player, and adds raids.

## What the watchers see

If each hit changed the watched result, 4,000 hits a second in lobbies of 20 would be 80,000 pushes. A game would show the damage in rounds, so a timer does, a second after a round's first hit:
up to 1,000 timers and 20,000 pushes a second. A repeating timer would have gone on for ever after the run.

The checker has no model of a lobby, so the run checks the totals itself, and the ledger checks the final ones.

## TLS

| option | verdict |
| --- | --- |
| A second client port on each node | It would change the ports of a city on several machines |
| Tell TLS from HTTP by the first byte | A path in the node that only tests use, and which lacks the lower limit on connections under TLS |
| **`up --tls`** | Chosen. The nodes run just as with `--tls-cert`. The certificate is in `cluster.json`, so commands with `--dir` trust it. It works on one machine only |

## First figures

On `far-6-dense-2ms` with TLS, nodes and generator sharing four cores, in one run each. Both passed their checks. The full size was not run.

| players | run | on time | timer to watcher: p50; p99, ms | µs a call: nodes; generator | stolen |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 36 s | 95.9% | 41; 260 | 1,794; 1,013 | 4.8% |
| 1,500 | 24 s | 91.5% | 39; 489 | 1,408; 853 | 0.7% |

A first run of the second row, beside a compiler on the same cores, had 15% on time, and the generator fell 6 s behind.
