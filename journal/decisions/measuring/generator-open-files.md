# Phones took the file with which a fault is ordered

With `--own-sockets all` and 20,000 players on six edges, a run of `flaky` failed because it couldn't order a fault: the generator had no open file left.

It allowed three files for each phone and a few hundred for all else, and counted none. In an outage a phone holds a third entry, and may probe on a fourth connection. The game's server keeps up to 128 idle
connections to each node, for minting names, and opens any number to one that is paused.

| option | verdict |
| --- | --- |
| Four or five files a phone | A quarter to two fifths fewer own sockets, so a lighter load, and still no bound |
| Open the connection for faults beforehand | Status requests would still fail |
| **Count the connections** | Chosen. Phones stop short of the server's share, and the server short of the run's. As many players as before have their own sockets |

A refused dial fails at once, as it would have in the kernel, and the client tries again later. That can cost a call its time, so the report counts the refusals.
Against a stub, the district's `commute` had all of 20,000 files open within 40 s, and now stops at about 19,200. So its phones do meet their share, and fewer of them would be refused less.
`TestPhonesLeaveOpenFilesForTheRestOfTheRun` holds the shares apart.
