# A function hears when a player leaves

## The problem
A studio's only way to notice a disconnect was a heartbeat that set a timer again. From a million players, one every 5 s is 200,000 replicated writes a second.

The promises wanted: no write while a player stays; no leave for a change of cell or a switch to the standby; and one leave each for a dead entry's players, within the grace and a few seconds.
A call that doesn't use this must pay nothing, no node may learn every group, and a group with no attendees must sleep.

## The design
**A watch is attendance.** The manifest names a read, and a player is present while a socket of hers watches it. The function's `joined` and `left` run in her name.

1. Every 2 s an entry sends each such group a *roll* of its players, lazily. It pings a quiet socket, and leaves out one that has been silent for 3.5 s.
2. The owner remembers when it last heard of each player. It doesn't care from which entry, so a change of entry is nothing to it, and it needs no verdict on an entry.
3. A player who is heard of and has no *seat* joins. One with a seat who is unheard for the grace and 2.5 s leaves. The run and the seat's change are one write, so the two come by turns, once each.
4. The owner is often the dead entry itself. So each voter lists on its disk the groups that have seats, probes each of their owners once a second, and sends an empty roll if one is down. It does so once a minute anyway.

## What it meets

| | what happens |
| --- | --- |
| A move | Seats are keys, and move. The handoff's note carries each player's silence |
| A takeover, or a restart | An absence of 4 s is noted in the seat, with no new version. A new owner counts on from that, but listens for 4 s first. So each takeover puts a leave off by 4 s at most, and a verdict |
| A group with no majority; a paused owner | Nobody is missed meanwhile, since nobody could watch |
| A cut-off entry | Its clients go to the standby. Those that stay, as at a causal site, leave, and join again when the cut heals. A roll that the cut has held back seats nobody |
| A deploy | Open watches count from their next read, within 10 s. Migrations run first. A failed join or leave is tried again at once. Code with no attendance has the seats dropped, with no call. A stage can't change the declaration |
| A backup, a restore, an import | Seats are in the archive, so they always agree with the values. Afterwards the absent leave and the present join. Nobody is missed while the function is closed. A patch leaves seats alone |
| Erasure | A seat holds the player's ID until she has left. A ban ends her watches. A deleted group is told nothing, and attendance doesn't put off a life span's end |
| Access | A watch counts only once its read has succeeded, and until it ends. So the read's rule, its refusals, tokens and bans all apply. No caller can name `joined` or `left` |
| Overload | Rolls pass the intake by. Joins and leaves wait in it as messages do, 128 of a group at a time |
| Mixed versions | A deploy and an archive with seats need version 8. A node of the fifth release refuses the module for its methods' names, and so can't drop the declaration unseen. Clients needn't change |

## Options that lost
These were weighed, and not built.

- **`group.attend({ onLeave, graceMs })` at the client,** as first sketched. A player would choose the method and the grace, and three clients would each need a second thing that follows cells and outages as a watch does.
- **A seat as a timer that heartbeats put off in memory.** A due timer writes its group every second, and has each other voter ask the directory.
- **Joins and leaves as messages to the group itself.** Failures would be kept for free. But each takes three writes, a backup holds messages up, and a failing one may be passed, which breaks the turns.
- **Verdicts on entries in place of rolls.** The owner would have to store each player's entry, and so write at each change of cell. Nor does a verdict show an entry that has restarted at once.

## Wrong guesses
- I first had only the handoff's note, and let a takeover begin the grace again, since that seemed to need a second fault. In several of the first 200 seeds it needed none: a handoff found its voter one write behind, and ended as a takeover. Hence the note in the seat.
  The handoff's note stays, since a group that moves every second never has an owner for long enough to write that.
- A leave came 0.11 s short of the grace: the entry had been holding its last roll, to share a frame, when it paused. Half a second now allows for that.
- I expected clients' own pings to show a phone that has lost its signal. A client that keeps getting results sends none, and its socket lasts two minutes. So the entry pings.
- A rule for an owner that is cut off became needless once a group with no majority missed nobody: its mutant survived.
- A count of seats in the header took a replica out of its size class. The header has a flag, and the count is a key.

## What it costs
`go test ./e2e -run '^$' -bench Attendance -benchtime 1x`, one run each, on 14 cores of a shared AMD EPYC. Go clients watch at one edge of seven nodes, the function is in TypeScript, and the grace is 5 s.
CPU is in percent of a core at rest, without and with attendance. Most of the edge's is for the clients' own pings. The edge, which owns the groups, is then killed.

| players, groups | the edge | the six others | syncs a second, all nodes | the last leave, past the grace |
| --- | --- | --- | --- | --- |
| 10 in 1 | 1.8; 2.0 | 5.9; 5.7 | 0.6; 0.6 | 4.0 s |
| 5,000 in 1 | 39.8; 44.2 | 9.7; 10.3 | 0.6; 0.65 | 5.5 s |
| 3,000 in 3,000 | 37.8; 41.9 | 8.5; 11.1 | 0.6; 0.6 | 4.9 s |

Every player joined and left once. About 5% of the machine's time was stolen around the first row, and 2% around the last. That wasn't recorded for the second.

A call's allocations and syscalls are as before (`internal/tools/callcost`). For all, a socket's message stores its time, and a watch's result and a voter's write each cost a lookup in a map that is empty unless attendance is used.

## Checks
Stories in `internal/tools/sim/watches/attendance.go` catch eight mutants. One seed in twelve ends at a club (`internal/tools/sim/attendance.go`). Any run out of turn fails it, amid cuts, restarts, moves, deploys and imports.
With one node out at a time, each leave must also have its cause and be in time. `TestAttendance` in `e2e` and in the conformance suite have the real sockets. The second fails without the entry's pings.

Once, for each level, 120 players watched 20 groups with cursors and a grace of 5 s, while twelve nodes in turn were killed, paused or cut off for 10 s. Nobody left until the watches were stopped, and then each did once.

## Left as it is
- A held read over HTTP is no attendance: nothing shows that its caller is still there.
- A join or leave that fails is in the function's log, and a crash is in `status`. Neither is in `tagalong failed`.
- If a handoff is lost just as a group's last players go, and nobody calls it, they leave up to 90 s late.
