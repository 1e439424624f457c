# Requests and batches in the simulator's seeds

## The problem

Only stories sent HTTP requests, from one strict group, and under five kinds of fault. More calls in the existing seeds would have changed those on which tests and mutants rely.

## The design

Seeds from 17179869184 have *traders* at all three levels, and every function has a feed. Some draw two bad disks or trusted ones too. Their upgrades begin at version 6, since version 5 has no requests.

Each run of a write makes its own idempotency key and stores it, so a run that never committed shows as a key that the group lacks. As a request leaves, its write must be durable on two disks.
One receiver is deleted amid the faults. Each message to it has either come back or run, and its feed says which ran. Twelve mutants are each caught within the first eleven seeds.

The outside check's ledgers report each payment to a mock bank, which is closed while a backup is made. So both restores have requests to hold, and to release under their old keys.

## What the sweeps found

About 8,100 of these seeds and 4,500 of those with imports and patches found no fault in a node. Five failed through the simulator's own:

| seeds | cause | now |
| --- | --- | --- |
| 2 | An endpoint's removal, whose entry had crashed, took effect after the command that named it again | That command waits for 5 s |
| 1 | An endpoint was gone for 87 s. Its request was retried at once, failed as planned, and rightly waited for two minutes | Endpoints are named again before the long outages |
| 2 | A write that had been under way for a second was answered after the "final" reads, which the feed's check then judged again | They are made and judged at the same time as before, and again later if a write was open. A plain wait of 4 s was tried first, but gave copies that much longer to converge |

About 9,600 further runs of both kinds found [one fault in a node](../../bugs/time/node-stays-ahead-after-a-cut.md), which has nothing to do with requests or feeds.
