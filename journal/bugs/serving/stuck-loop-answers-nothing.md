# A node whose loop hung with its disk kept its clients waiting

**Found by** a review of the code (by a model). A stalled disk had never been tried under a real process.

**How it showed.** With `strace` holding up every read and sync of a restarted edge, and then of a regional, its loop hung at the first group that it had to read. Of 1,500 groups:

| what | before | now |
| --- | --- | --- |
| 300 of its groups, and 100 births, through another entry | all served, within 0.1 s | about the same |
| 200 calls at that node | none answered in the 5 s that the client waited | 50 cut off within 5 s, and the rest refused at once |
| `status` through that node | still waiting after 40 s | fails in 0.6 s, with the cause |
| SIGTERM | no effect | gives up after 15 s, with the cause |
| 400 counters, after repeats under their IDs once the disk was back | all exact | all exact |

**Cause.** Timeouts are kept by the loop, and on Linux the loop reads the clients' sockets too. A stop waited for the turn to end, and for the store to close.

**Fix.** A goroutine looks at the loop once a second. After five looks at one turn it closes every client's connection, and new requests are refused until a turn ends. It counts looks, so a pause of the whole process doesn't set it off. A stop is bounded as a whole.

Exiting at the stall was rejected: storage that several nodes share may stall for all of them, and they recover unaided. Moving every read off the loop would be a redesign, and isn't needed for the groups, which peers take as from a paused node.

**Tests.** `TestAStuckNodeKeepsNoClientWaiting`, `TestAStuckNodeCanBeStopped`. They hold up a turn in its log, which needs no privilege.

**Cost.** One wake-up a second. A call in flight at such a node ends with a broken connection after up to 6 s, whatever its timeout. `status` says "no answer" for it, and only its log and its refusals name the cause.
The kernel may keep an ending process until its last read returns, as `strace` did here.
