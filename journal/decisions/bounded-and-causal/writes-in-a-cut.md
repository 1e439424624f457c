# A cut-off site takes only writes that can't go wrong

**The problem.** A cut-off site used to run any write, and keep it in a log that the owner merged later. That took 5,400 lines, and caused all 7 listed wrong answers and 6 of the listed losses.
After many fixes, a tester's first random run lost saved adds again. Migrations, deletes and restores also had to wait for every site, and some site is always out.
Players in a cut-off cell must still see each other move.

## The options

| design | of 14 bugs, ends | verdict |
| --- | --- | --- |
| Keep the log, and take only blind writes | 3 | Its merge still sends readers back, since two runs of one put get different places |
| Take only writes that commute: bare adds | 9 | Presence can't use it, and the logs stay |
| No site takes a write | 14 | A cut-off cell's players stand still |
| **Blind puts and deletes of declared keys, ordered by their request IDs** | 14 | Built |

We had [once refused](causal-writes-at-the-owner.md) to order puts by their IDs, because a phone with a fast clock would win. That objection goes if a player stamps only its own key, and if a write that would lose is told so.

A write is *portable* if it is blind, has a UUIDv7, and puts or deletes one key under the function's `LocalKeys`. Its stamp is its ID, so every run of it is the same. A site keeps only each key's latest, on a *sheet*, and the owner takes a whole sheet in one commit.
No code runs then, and nothing ever waits for a site: a deploy, an import or a delete just begins an *era* that earlier sheets don't fit. [The protocol](../../../docs/internals/protocol.md#causal-writes) has the rules, and [another entry](sheet-model.md) says how a model chose those for order.

## Choices in the node

| question | options | chosen |
| --- | --- | --- |
| Where a stamp is stored | Under a key of its own, where archives and feeds never meet it. Or inside the value, and under its own key only once the value is gone | Inside. The first was built first, and made a presence update a fifth dearer: see below |
| What an old key with no stamp counts as | The floor, or zero | Zero. The floor rises, so a sheet's put could have been shown, and then lost to an older value |
| How an owner learns that a sheet is lost | Sites report each sheet that they drop, or that came back shorter, and the group stores that. Or the owner asks the site about the token in hand | It asks. A disk that went back to before a sheet has nothing to report, so its sessions would have waited for ever. Asking also needs no stored state, which a false token could fill |
| What a restarted site may do | Never add to its sheet. Rename it and go on. Or go by whether its disk can have gone back | The last. The node already knows that. After the end of a process the site goes on as before. After an unclean start it drops its causal copies, and only hands its sheets in |
| The version that a merge leaves | Raise it by the sheet's count, so that a site's watchers never see it fall. Or by one for each key that wins | By one for each, since a feed's versions rise by one. The owner answers at once a watch whose token names a sheet |
| How a token names a sheet | As a position, where streams were. Or after a dot | After a dot. Two of the clients can't read tokens, but must know when to flush, and be able to give a session up |

## What a presence update costs

By `callcost`, over all the nodes that it touches. Times are of three alternating runs on a busy machine.

| | the fifth release | no stamps | a key for each stamp | stamps inside values |
| --- | --- | --- | --- | --- |
| reads and writes of the store | 16 and 40 | 15 and 40 | 22 and 46 | 16 and 40 |
| allocations | 36 | 34 | 47 | 35 |
| bytes sent | 1,815 | 1,786 | 1,941 | 1,890 |
| bytes stored | 2,927 | 2,885 | 3,142 | 3,035 |
| µs, beside the fifth release's | | 165 to 190, beside 152 to 175 | 129 to 161, beside 129 to 140 | 97 to 136, beside 115 to 138 |

A strict write's counts are unchanged.

## Wrong guesses

- A write of several keys seemed harmless if it was merged key by key. The model tore one in six steps.
- We meant the owner to fence a given-up write off, as in a strict group. No fence reaches a sheet, so the owner runs it.
- An entry at an earlier cluster version first dropped the sheets from a token, as false. It may only have been cut off since before the upgrade, so it now answers `session_behind`.
- A site first held its answers until its sheet was synced, however long that took. Random seeds with a stalled disk found calls that outlived their timeouts.
- A site first took no write while it doubted its time. That stopped presence after each restart or pause, though a portable write takes all its dates from its ID.

## What is given up

Adds, `cas`, messages, timers and shared keys get `no_quorum` in a cut. A player who leaves the cell can't carry its writes along. A deploy drops the sheets of sites that are out, and a backup lacks them.
