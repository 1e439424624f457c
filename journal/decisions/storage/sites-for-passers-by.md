# A write in passing opens no site

**Problem.** [Ten minutes of the district](long-run.md#the-whole-district) copied 850 MB, and 500 of them went to new causal sites. The number of sites rose for eight minutes, and frames a call with it.

**Cause.** Any causal call opened a site at its entry. A traveller takes its leave of a neighbourhood at its next update, by when it may be several cells away.
That one write cost a snapshot with ten minutes of request records, two commits for the site's stream, and two minutes of updates and renewals from an owner that the edge had no other business with.

We played the district's players and calls, on that run's seed, against a table of sites with no nodes and no outages. A key was taken to be 130 bytes and a record 65.

| opened after the seeding by | sites | MB |
| --- | --- | --- |
| an approach | 82 | under 1 |
| a `leave`, and then wanted for anything else | 14 | under 1 |
| a `leave`, and never called again | 3,555 | 281 |
| a `leave`, and called only for more of those | 1,378 | 150 |

Sites went from 1,400 to 3,100. Records were 84% of the bytes.

| option | verdict |
| --- | --- |
| Sites without records | No. With local writes, a cut-off site needs them to answer repeats. The updates would stay too |
| Compressed snapshots | Not built. A third of a record is random, and again the updates would stay |
| Wait for a group's second call at that node | It leaves the table's last row: the riders of a tram leave together |
| **Wait for a caller's second call** | Chosen |

Only one kind of call waits: a write, over the WebSocket, that is on time through the owner, from a session that has missed eight or more of the group's writes. A client that still follows the group has announced it, which opens the site as before.
So does a read, a group's own lone writer, and plain HTTP, to which a site is promised.

Beside ef2ef1d6, in a commute of 110 s on only twelve edges, new sites took 7.8 MB in place of 14.1, and were 138 in place of 232. The district has not been run again.

**What it costs.** If the entry is cut off just after such a write, that caller's next call finds no site there, and has only its standby.

**Test.** `TestOneWriteInPassingOpensNoSite`.

## A game server's sessions

[A metro](../measuring/rungs.md) with that rule still opened 58,000 sites in five minutes. We logged why each site of a smaller commute opened. A caller was known by its player ID, so all whose calls came over a server's socket were one caller,
and the second rider of a tram opened the site. The metro had no other callers.

A server's session is now known by the version in its token, which its second write brings back from its first. One that has called the group elsewhere in between is new again.

| 100 s on 18 edges, side by side | sites for a second `leave` | all new sites | MB | frames a call | on time, % |
| --- | --- | --- | --- | --- | --- |
| before | 107, of which 13 were wanted for anything else | 323 | 10.0 | 3.90 | 99.80 |
| after | 0 | 230 | 7.4 | 3.87 | 99.79 |

Such sites gather for minutes, and grow with their records, so we expect a longer run to gain more.

## An owner's own site

Most other new sites are a standby's, of the neighbourhoods of a cell that is out. The standby has often just taken those over. Its messages to itself take no time, so it copied a whole group within one turn,
with up to 23,000 records in the run on seven machines, while its calls had least time to spare. Each piece now waits for a sync. The gain was not timed on real nodes.

**Test.** `TestAnOwnerFillsItsOwnSiteAPieceATurn`.
