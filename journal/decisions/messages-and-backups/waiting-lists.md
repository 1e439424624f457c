# A list waits for the nodes that may hide a newborn

## The problem

A list is whole only if most of each set of first seats answers its roll call. A cluster of 1,200 edges has thousands of such sets, and 24 edges out.
A backup tried three times in a row, within the same outage, and was then partial.

## Options

| option | trouble |
| --- | --- |
| List again for longer | Each try reads the whole directory, and meets other outages |
| Hold the request until the nodes are back | It outlasts the client's timeout |
| **Give empty pages, whose cursor names the nodes still awaited** | None for clients, which already pass over empty pages |

Each node need be heard only once after the list began, so the set only shrinks. The wait ends after 40 s, or when all that are left count as lost.
There is none if over a fifth of the cluster is awaited: a partial backup soon is then worth more.

## Results

`go test ./internal/tools/sim/outages -v -run ListsAreWhole`, and with `-sim.large`. Every edge has minted, and outages last 1 to 30 s.

| city | lists | whole | that waited | longest |
| --- | --- | --- | --- | --- |
| 36 edges, 6 out, five seats, before | 10 | 7 | | |
| the same, after | 10 | 10 | 1 | 2.5 s |
| 36 edges, 6 out, three seats | 15 | 15 | 6 | 10.3 s |
| 1,200 edges, 24 out, five seats | 20 | 20 | 0 | 1.1 s |
| 1,200 edges, 24 out, three seats | 20 | 20 | 1 | 2.2 s |

We expected most lists at 1,200 edges to need the wait, and one in forty did. Each edge has one set here; in a long run it may have eight.
An outage of two neighbours for over 40 s still makes a list partial, and a backup then tries twice more.
