# The last check of cluster version 8

A checker that shares no code with the project recorded calls to real processes while nodes were killed, paused and cut off, and held the record to the manual's promises. It caught the wrong answers that were planted in it.

| what | build | result |
| --- | --- | --- |
| That checker, seven runs, two of them rolling upgrades from 4ac7e012 | up to `5bbfe2df` | All held. One first failed for sessionless causal reads that lagged a restore just after a cut. That is allowed for 30 s, which the checker now demands |
| The same, two new seeds | `10ed81eb` | Both held |
| 300 new seeds of the simulator | `10ed81eb` | None failed |
| [The scripts of old bugs](scripts-of-old-bugs.md), but for the 31 that need removed features | the same node code | 288 held, and four showed as expected. **Five showed unexpectedly** |

None of those five is traced. Each held when it was repeated, which proves nothing.

| script | what showed | the machine's load |
| --- | --- | --- |
| `majority-side-entry-gets-no-quorum` | With an owner and two of three regionals cut off, one write of 30 hung for 20 s. The next call succeeded. 15 more runs had none | 50 |
| `record-check`, seed 14976 | After wipes and a power cut, a regional reported one group under strength for over 40 s. The record was clean | 50 |
| `timers-due-together-stall-edge` | Some 8 s after they fell due, 236 timers had not run exactly once. The script can't tell a late one from a doubled one | over 400 |
| `tls-reconnect-storm-never-ends`, `slow-message-blocks-its-pair-unlisted` | Probably the load | over 400 |

The first two are probably the product's, and have no test yet. The checker did not try key expiry, HTTP requests, minted names, wrong clocks or damaged disks. [The full size's check](../measuring/last-rungs.md#the-check) was not clean.
