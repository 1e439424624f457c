# Half-broken sites

**Problem.** A tester (a model) set up five faults of real sites, in network namespaces. In each a node was up, and `status` said "Nothing is wrong".

| fault | what happened | cause |
| --- | --- | --- |
| A firewall let an edge dial, and let nobody dial it | 12 of 12 groups lacked a replica after 45 s | Only a snapshot's sender opened the bulk connection |
| The first name server was dead | Every fetch of the login keys failed | Its 5 s included the lookup, which takes 5 s then |
| One name stood for all seeds | Two regionals never joined | The first address to accept was always the node's own |
| Eight deploys to a volume of 150 MiB | The node exited, and couldn't start | `cache/` kept 64 images, whatever their size |
| An intermediate certificate ended first | No warning | Only the leaf was read |

## Names

All that a node dials now goes through `internal/hosts`: peers, seeds, the roll call for a namesake, salvage, the login service and endpoints.
A lookup has its own time, its last good answer is kept, and a dial yields every address that accepts. So a handshake with the wrong node goes on to the next address.
Endpoints had the login keys' fault in a milder form: each new connection lost 5 s of its 10.

For seeds we first meant to pin each address of the name to the regional found there. That is wrong where addresses change, as a pod's do: a seed's address comes before the recorded one, so the node would dial the old address for good.
A seed now keeps its name, and each dial looks for its regional among the name's addresses. That costs a few failed handshakes for one peer of each node.

## A port that can't be dialled

| option | why not |
| --- | --- |
| Have repair choose another node | Moves there would still fail, and so would doubled frames |
| Send bulk frames on the prompt connection | Snapshots would hold up votes |
| Open both connections always | Twice the files and handshakes at a regional, for a rare fault |
| Have `status` dial every node | 1,200 handshakes for each look |
| **Ask the peer to call back** | Chosen. It is one header with no frame, and the node above the transport knows nothing of it |

A node that nobody has dialled sends the same request to one peer, after 3 s and then each minute. That peer's dial fails, so the fault is named before any group needs the connection.
Two such edges still can't reach each other. Each counts the other as down, and placement avoids the pair.

## Files that grow

| file | bound |
| --- | --- |
| `cache/` | Idle images take a tenth of the free space at most, checked at each build. When space is short that is also checked every 5 s, and before the store opens |
| `store/` | An edge that is short of space says that it is pressed, as one with too many replicas does |
| `store.aside-*` | Three, as before. They may be the only copy of something, so the node leaves them, and `status` points at them |
| open files | Peers had an eighth of the limit, unchecked. A regional now keeps three for each member, out of its clients' share |

## A wrong position

Each node gives the median distance and round trip to its five nearest timed peers. Medians keep one wrong node from making its neighbours look wrong.
`status` flags a round trip that beats light in fibre, and an edge's that is four times the usual. An error of a few kilometres can't be seen: it is worth less than the jitter.

**Not found by any of this:** a client port that players can't reach, unless its URL is shared, on loopback or not the certificate's. No node stands where a player does.

**Tests.** `TestAPeerThatCannotBeDialledCallsBackAndIsNamed`, `TestOneNameMayStandForAllSeeds`, `TestOnlyTheFirstLookupWaitsForADeadNameServer`, `TestIdleImagesGiveWayWhenRoomIsShort`, `TestAChainEndsWithItsFirstCertificate` and `TestAHalfBrokenSiteIsNamedAndHoldsNothingUp`.
