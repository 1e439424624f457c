# When a client renews its spare names

**Problem.** In profiles of `commute` on 100 edges and 18 machines, serving HTTP was 4.6% of the edges' CPU, nearly all of it [minting](../placement/minted-names.md). That has about a point of other work that its turns took along, and leaves out the waking of its goroutines.
By the heap's counts an edge had 36 such requests a second, so there were 29 for each name that was used. A real phone may also pay a TLS handshake for each.

[An earlier change](../measuring/a-crowded-edge.md#spare-names-followed-every-flicker) had left two rules: renew after 15 to 30 s at another entry, and within 2 s of a *leap* to entries that the client didn't have.
But two adjoining cells often list no entry in common, so a phone on their border leapt again and again.

## The options

We logged each change of entries for 8,000 players in five minutes of `commute` on `far-32-dense-2ms`, and played the rules on that log, a second at a time. That misses the briefest leaps: the real clients made 0.42 requests where the first row has 0.27.
Renewals for age are left out. They add 0.13 in a long run, under any rule.

| renew | requests a player and minute | % of the time with names of its own cell | from over 2 km away |
| --- | --- | --- | --- |
| as before | 0.27 | 89.9 | 0.4 |
| after 22 s at another entry, leap or not | 0.22 | 88.5 | 0.4 |
| only at a leap | 0.09 | 87.7 | 1.0 |
| at a leap, or once the names' entry has been unlisted for 22 s | 0.11 | 88.4 | 0.5 |
| **only the latter** | **0.06** | 87.0 | 0.8 |
| that, after 45 s | 0.04 | 86.0 | 1.2 |
| never | 0 | 84.1 | 3.5 |

The chosen rule is also the simplest. An entry that is out counts as unlisted, so a cell renews its names once in a long outage, and no longer again afterwards. All three clients follow it.

Not built: a stock for each recent entry, which would take more code in three clients; and minting over the WebSocket, which needs a new kind of message. Clients of one pool could share a stock, but real phones share no pool, so that would only flatter a replay.

## What it gains and costs

`commute` on `far-12-dense-2ms` with 11,000 players, as two cities at once on seven busy cores. Under 0.1% was stolen, and all four passed their checks.

| before → after | HTTP, % of the edges' profile | the nodes' CPU a call, µs | the generator's | all calls on time, % | births on time, % |
| --- | --- | --- | --- | --- | --- |
| seed 21, 150 s | 3.3 → 0.9 | 1,291 → 1,255 | 385 → 373 | 96.73 → 96.86 | 90.9 → 89.2, of 630 |
| seed 22, 300 s | 2.1 → 0.9 | 1,371 → 1,346 | 432 → 409 | 96.82 → 97.30 | 92.2 → 89.8, of 1,040 |

So a call is 2 to 3% cheaper. **Births were two points less often on time in both,** which is near their noise, but is what one more hop would do on full cores. They are one call in 400.
On a quiet machine, the district's 23,861 births were 99.42% on time with this rule. We have no such run without it. The two other clients weren't timed.
