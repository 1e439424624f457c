# Outside checks: one lost write, and eleven other faults

## The problem

The simulator, `replay` and `check` were written beside the node, and share its idea of what a call is. `audit/` was written from
the public interface and the docs, before its author had read the node's code. It uses the binary, `cluster.json` and plain HTTP.

## How a write is traced

A counter's total can't say which writes it holds, and a key for each write makes a `dump` huge. So each write adds 1 to a base-4
digit of its own, 31 to a key. One `dump` then says how often every write has applied: never, once, or too often. That makes the
checks at all three levels comparisons of sets, with no search. They do trust `Tagalong-Version` to suggest an order, so a register
and an inventory go to Porcupine as well, with no header believed.

Forty-eight clients, half of them by WebSocket, call eight kinds of group: one that stays hot, a new one every 7 s, and 28 that are left idle. They change entry,
retry, give up, send to two entries at once, set timeouts of 1 to 20 ms, repeat IDs up to 75 s old, and reuse them with other
arguments. Groups are moved throughout. The cities are the default, three regionals with two edges, three far metros, and one with
no delays.

| promise | how it is checked |
| --- | --- |
| Strict groups are linearizable, and keep what they acknowledge | Versions follow real time, and each read shows exactly the writes up to its version; Porcupine; a last read at every node |
| One owner; a minority refuses | One node for each epoch. No group answers on both sides of a partition. A write at the minority side must fail |
| Epochs and versions never fall | Every pair of answers, across `up` too |
| Bounded reads | Each shows every write acknowledged 2 s before it began |
| Own writes and causal order | Each read shows its client's past, and the past of all that it shows. No replaced value returns |
| Convergence; `yes` survives a disk; `local` survives a crash | Within 30 s of the last healing all nodes agree, with every write. Only one that a lost disk may have held alone is excused |
| At most once; `applied: "no"` | No digit exceeds 1, and none is set before an attempt that may have applied |
| IDs last 60 s; 409; a 422 runs again | Repeats at any entry get the first result, node and epoch |
| No 400, 401, 403 or 404 for a valid request; the form of replies; timeouts | Every reply |
| A majority keeps working | Within 8 s of losing a domain, of a split, and of each step of a rolling restart |
| A cut-off site takes writes | It is cut off as soon as its first call returns, then killed and started while still cut off |
| Full strength in 40 s; old copies are safe | `status` must be healthy by then. At once a minority of other voters is killed, and idle groups must work |
| Calls are answered | Half of each level's calls overall, and 98% of those 2 s clear of a fault |
| Commands, flags, `cluster.json`, samples, names, tokens, limits, city files, traces | `interface.go` and `commands.go`, with bad input for each |
| No call sees another's bytes | One register's values are 30 bytes to 30 KB, each with its own pattern, in a group too large to copy in one piece |
| `memory_mib` | 147 MB of state through one edge in 64 KB writes, then 48 dumps at once |

It doesn't run `demo` or an operator's `node`, and doesn't use watches, timers, messages or backups. It can't cut power:
a killed process loses nothing that it had written.

## Does it catch anything?

Its test breaks a sound record in 23 ways. On real processes it caught six of six binaries with a safety rule removed, each tried once
for 25 s in the minimal city: request IDs are ignored, proof never runs out, site ignores the token, read without confirmation,
restart forgets pending writes, and unanswered attempt says not applied.

## Findings

| | finding | outcome |
| --- | --- | --- |
| 1 | A node cut off just after its first call to an existing causal group refused writes: its site opened only after the answer | Fixed for plain HTTP, where the first answer now waits for the site |
| 2 | A site that restarts while cut off takes no new writes | **A stated limit.** A stream belongs to one run, which is what makes an old disk safe. The trial demanded a write there at first; it now demands that the site shows its earlier ones, which is what is promised |
| 3 | `PUT`, `GET` and `move` ignored `Tagalong-Timeout-Ms`, and a move took 10 s | Fixed |
| 4 | A read under a write's ID got 200, not 409 | Fixed at owners and sites. A bounded copy holds no IDs, so it now passes on any read whose ID isn't declared fresh |
| 5 | An ID over 256 bytes got 413, though any string is allowed | The limit is 8 KiB, and a long one is stored as a digest |
| 6 | `fault start` just after a kill by pid exited 0 and started nothing | Fixed |
| 7 | After a start from an old copy, some peers held the node to be down for 20 s, and once for over 40 | Fixed. A connection that arrived as the node set its store aside was never read or closed |
| 8 | `/healthz` said ready before the peers had vouched, so a rolling restart that went by it stopped every shared group | Fixed: it waits for them, for 2 s at most |
| 9 | An edge of 128 MiB peaked at 138 to 195 MiB. At 192 it peaked at 184, and at 256 at 202 to 250 | Fixed later, by bounds that follow the budget: 116 to 123 MiB in seven runs at 128. At 256 a fifth is now kept back, not an eighth: 210, 222 and 223, against 202, 234 and 246 beside them |

I took 7 for slow repair, since it showed as `status` not becoming healthy. Polling `status` showed that nothing was under strength.

**The price of 1.** A first causal write at a new node, with a session, went from 10.8 to 20.8 ms at the median, and the second from
10.4 to 7.1 ms (120 groups, default city, a busy machine, builds ten minutes apart). WebSocket clients don't wait: they hear that an entry is cut off, and have a standby.

**What failed for 9**, as peaks in MiB at a budget of 128, one run for each change. None reaches the budget, so none was kept.

| change | peak |
| --- | --- |
| None, over several runs | 147 to 195 |
| A collector's limit closer to the live heap | 151 |
| That, and 40 MiB kept back | 151, and slower at 192 |
| Arguments charged 16 or 32 times their size | 140, 141 |
| The closer limit, and 16 times | 140 |

The idle program takes 57 MiB, and large frames are read whole before they are counted.

## Tests that had been changed after they failed

Three end-to-end tests had been changed to put their group on the regionals first. I ran the old versions with the seats logged.
The partition test and the retrying herd hung exactly when three of five seats were inside the fault; the herd passed in the four
runs where two were. The test of several machines hung with seats on `r1` and all four edges, three of which are on the machine that
it destroys. So those changes hide nothing. A fourth, which stopped waiting for a move's answer, hid finding 3, and is undone.

## Finding 7 had a second cause

A later run met it in two cities at once: after a start from an old copy, the node and one peer held each other to be down for over 40 s.
Both times that peer had the lower name, which wins when dials cross. A write that finds a connection reset closes its socket, and a
closed socket is silent in the delay line's epoll, so its reader never ended and the link kept the dead connection. A failed write now
drops it. Only clusters with injected delays read that way. `TestAConnectionWhoseEndAWriteFindsIsGivenUp` fails without the change;
that this is what struck in those two runs is inferred from their logs. `TestOwners` once met the same split, for 90 s, before the change.
We first took it for a stale verdict and made moves wait; a story that passed without that fix showed the guess wrong. It has passed 64 runs of 64 since.

## The second check: after a write came to need one sync

[Claims and floors](../consensus/one-sync.md), the [short cut](../consensus/far-bounded-writes.md), elections by promises alone and reused objects all came at once.
The audit passed on them unchanged, but that said little. In a busy cluster some peer has always seen more of a disk than its copy holds,
so every old copy is condemned and no floor is ever needed. Nor had any run evicted a group, or opened a WebSocket.

| added | reaches |
| --- | --- |
| The `quiet` city, with no load. A minority is cut off, a voter's folder is copied, one or three writes are made, their holders are killed, and the copy is put back. Then the majority that shares only that disk is left alone | Claims and floors. Binaries without the follower's claim, and without the owner's, each lost a write within 100 s. One without pledges passed: that takes a vote which reaches the entry and not the owner, and `fault` can't arrange it |
| The `crowded` city: 12,000 groups, and an edge of 128 MiB | About 60,000 evictions a minute, among all the other faults |
| Shared WebSockets, padded values, reads with fresh and with used IDs, pauses of under 150 ms | Reused calls and buffers, large values, and the short cut's limit on size |

**Reading found what no run had.** A pledge replaced the one before it, which it covers. A floor was dropped when its claimant lacked
the stamp, since that claimant must be the lost disk. Each rule is sound alone. But a repeated vouch waits for no sync, so it could hand
over a pledge that an honest crash then lost, and with it went the floor for the earlier, acknowledged write. A story of a dozen steps lost that
write at its first take. A floor is now lowered to what its claimant holds. The same reading found that a vote could name a later stamp than
its pledge, for a later attempt to count; that was mended without a story.

The simulator's seeds had missed it because their faults are spread over a cluster and many seconds. `TestADiskGoesBackAmidShortFaults`
crowds them around one write. Within 500 takes it catches seven of eleven mutants of those rules, **but not the one for this fault**:
five events in order are still too many for chance. Where two rules each drop something because the other keeps it, write the story.

**Two more findings**, neither a wrong answer:

| finding | outcome |
| --- | --- |
| An edge of 128 MiB had come to peak at 135 to 160, against 107 to 111 before (seven runs each, side by side). Bisecting found no one commit, and neither a lower limit for the collector nor more frequent steering helped. Heap profiles at the peak showed one turn filling a layer of the store | Fixed in three steps: 111 to 123 in six runs. The margin is thin, and the earlier binary once reached 154 on a virtual machine |
| An edge that has as many copies as it may (10 for each MiB) opens no site, so when it is cut off it refuses the writes of further causal groups. `tagalong_copies` stood at 1,280 while that happened | **A limit**, and an old one. `crowded` had 2,000 causal groups and failed on it. It now has about 600, and the trial is unchanged |

The last check, on fresh seeds (7301 to 7303), made 1,102,049 calls in six cities, of which 1,027,030 were answered, among 48 old copies and
10 wiped disks. Every promise held.

**Not checked by anything here:** that the log's flush without an inode write survives a real power cut.

## The third check: after the witnesses of a change of seats

No run gave a wrong answer. Three things are worth keeping.

| finding | outcome |
| --- | --- |
| By reading: a restarted seat now also awaits a voter that an unpublished move has dropped. If that node is gone, a group stops with all its voters up (6 of 6 takes; none before the change). Removing the node mends it | **A stated limit**, and the price of [not losing a write](../old-disks/old-disks.md#the-witness-wasnt-always-a-voter) |
| Seed 83201, minimal city: all nodes were killed, and a regional was paused 1.1 s after they started. One group, which had a write in flight, stopped until that node was back | **Fixed.** It first looked like the stated limit on writes in flight, since in the simulator it took a write that one follower alone held. But why a whole second? A candidate below its floor counted itself as yet to answer, so its lost bid ran to its timeout before the holder was asked to stand. It now ends with the last answer: 20 of 20 takes stopped before, and none now. The limit remains for the moments that a takeover needs. That the run's write was held so is inferred: the paused node became the next owner |
| Seed 83201, far city: a node's pid still existed 10 s after `up` was killed | The node had stopped answering at once, and its folder opened at the next `up`. Probably another thread had taken the pid, with 22 clusters on one machine; that isn't proved. The trial now holds each process by a handle, which a reused pid can't fool |

## The fourth check: messages, migrations, backups and the clients

The first three checks saw only the samples, through the audit's own client. The faults found since were all outside that: in messages,
migrations, restores, expiry and the real clients. So the audit now deploys a function of its own, and drives both clients as black boxes.

**One oracle serves for nearly all of it.** A *ledger* appends each write's number to its writer's log, and counts it apart. A payer repeats each
payment until it is saved, so its log, its receiver's and the sum of its timers must read 1, 2, 3 and so on, whatever happened. A loss, a
repeat or a swap all show in one read. I didn't use the marks: they say how often a write ran, and not in what order.

| part | does | demands |
| --- | --- | --- |
| `books` | Sixteen payers between all levels, amid faults and moves. Releases move every key, break every message and timer, and roll back. Backups are taken while messages are failing. Both clients send bursts, roam and watch | Every log in order and once; no key past its end or gone before it; no unmigrated key; ticks add up; watches never step back. The same after a restore, fresh and with `--overwrite` |
| `go`, `typescript` | Closing with unsaved writes; losing one's own and another's; a restore under an open client; a token that ends under a watch | What [clients.md](../../../docs/guide/clients.md) says |
| `damage` | Flips, cuts, empties or removes one file of a killed node | All that a wiped disk must keep |
| `restarts` | Clean and hard restarts beside an outage; a copy from a clean stop put back | No wrong answer; service once the outage ends |
| `overload` | Finds the capacity of one core, offers four times that for 6 s, then half | Exact counts; 98% answered after 15 s |

No write was lost, doubled or misordered. These gave way:

| finding | outcome |
| --- | --- |
| A watch at a cut-off site never showed the writes taken there, though a read did. The first release had this too | Fixed |
| Go's `Close` sent unsaved writes only to the cut-off site, with a sound entry in reach. TypeScript saved them, which is why both play the same scenes | Fixed |
| `import --from` made a causal group in a strict function | Refused now |
| Concurrent causal adds that pass 2^63 stop at the largest count | Stated |
| An edge of 128 MiB peaked at 137, 150 and 152, where the first release took 113, 117 and 114, in turns. Six builds between them gave 121 to 131 and named no one commit | 114 in one later run, after changes to the sandbox. Beside the other parts the peak varies more, so judge it alone |
| Service took 16, 22 and 24 s to come back after an overload. Other work shared its core, so the capacity that it found may not have lasted | Open at this check |
| A bounded watch stepped back, in both clients, when it resumed at a deposed owner. They had stopped comparing versions, for the sake of restores, and their test's mock had an owner that was never behind | A resumed watch's first read is now confirmed by a quorum; `meetDeposedOwner` holds it to that |

**Does it catch anything?** Five of five binaries with a rule removed failed at the first try: failed letter is dropped, old code's write merges as it is,
write overtakes an earlier one, call sees an expired key, and a restore keeps every session. The watch that stepped back was one stray line among 344
in the fourth of those runs, which that rule couldn't explain. Read the findings that a mutant has no business causing.

**My own wrong guesses.** A token of 3 s once ended before its client's first call, on a very busy machine; it now has 10. After a restore, a client's write got 200 where I demanded `session_lost`. Its own watch had been told first, and a client is
told once. The scene now watches through a second client, and still demands the error.

**Not reached.** `up` gives a node new credentials at each start, so `damage` can't see one refuse a damaged `credentials.json`. The ledger is in Go, so no
TypeScript function runs. The flood is the Go client's alone.

## The fifth check: the guests' fast paths, the poller and minted names

The node had taken over a Go guest's JSON, scripts had a new runtime, and a poller read the clients. All three claim to change no answer, so each
was compared with something that knows the answer. These were throw-away scripts on real clusters; `audit/` does not repeat them.

| what | against | result |
| --- | --- | --- |
| 42,000 random Go types and values, each encoded twice and decoded five times: into used targets, from spoiled text, amid collections. Fifteen scenes of aliasing, hooks and streams | native Go | Equal. One scene had to shrink to fit its fuel |
| 12,000 script values and 25 idioms | Node, and the first release | Equal, but for `bigint` and what `put` now refuses. One idiom ran out of fuel in both builds |
| `Top`, `Bottom`, `Near` and lists in both languages, by the pole and the date line too | a model | 1,000 of 1,000 |
| 100 players on a watch that asks for its caller at every other version | each player's name | None saw another's |
| The first release's modules, on upgraded nodes | their answers before | 78 of 78 |
| TCP and TLS: a split at each byte, mixed pipelines, half closes, slow readers, fragments, 800 calls in flight | the arguments | All right, and none refused |

The audit gained two things. Clients race for minted names, some made 21 s earlier, so that faults fall between a minting and its birth.
And idle groups must work after a clean restart beside an outage. Both can fail: the build before clean stops broke the second 93 times, and one
without the rule that a directory's miss makes no other group split a minted group in two.

| finding | outcome |
| --- | --- |
| Seed 721: a name was minted, one of its three disks was lost, and its first call came just before a second was. Its one seat could never be repaired or deleted, so the cluster stayed unhealthy for good. No write was lost | **Fixed.** An unused name lapses once it couldn't outlast one more loss |
| Seeds 721 and 725: a node with a flipped bit in a module's block answered nobody for 35 s | **Fixed**: [the block is checked first](../old-disks/damaged-stores.md#a-bad-block-that-took-half-a-minute). I first reported a deadlock, because the node came back a second after the run's signal. A goroutine dump showed that to be chance |
| A message to a name that has lapsed waits, is not listed as failed, and leaves `status` healthy. I looked because the first fix made the simulator stop minting receivers in runs that lose disks | **Open, and stated.** To bounce it isn't safe, since the name may have been born and have run it |

Seeds 741 and 742 then passed all fifteen parts, the second with both fixes, about 800,000 calls and 58 lost, old or damaged disks.
Alone, an edge of 128 MiB peaked at 114, and every call was answered from the second second after an overload, which closes the fourth check's open row. `replay chaos` passed too.

**Not reached.** Power cuts, and a minted name in a backup. No TypeScript function runs amid faults. A minted name that never answers is not
held against the cluster unless it was first called during one domain's outage.

## The sixth check: two old disks, patches, bulk work and the other cores

The audit as it stood passed (seed 901, about 600,000 calls). But it put back one disk at a time, sent no bulk call, stalled no node,
and backed up only a few dozen groups. A build with coverage counters showed which of the new code a busy run reached: all of the crew, the relay
and the batches, and no patch. So it gained these.

| addition | can it fail? | result |
| --- | --- | --- |
| `twice`: two folders go back, and the write's third holder stays dead | The build before sightings lost the write | Held in 16 tries |
| `sudden`: the same, but all three are killed just after the write, and restart | | **Lost the write in 3 of 25 tries.** The first release did in at least 2 of 9. Since fixed |
| `fork`: a large group's cut-off owner takes a write, and later owns the group again | A build whose patches undo nothing failed 5 of 5 | Held |
| Backups amid faults, of up to 12,000 groups. The last is restored, and each group judged as a read that lasted as long as the backup | Shown on a hand-made record only | Held |
| Stalls of up to half a node's time, and bulk calls | | Held |
| The logs are read for panics and races | | None, in `busy` and `books` with the race detector |

**The lost write.** A follower's only witness is its owner, and here both went back. The third holder kept a claim on the owner, so that one took a floor.
But it had stored no sighting of the follower, vouched for it, and then stood by while the follower and the two voters that had missed the write made a majority.
That is read from the code, not traced. We had written that a copied folder is safe however many disks go back, because it waits for every voter's word.
A word is about a disk, though, and says nothing of the groups that its giver holds. **Fixed:** a copy's seats now ask the other voters what they hold ([two old disks](../old-disks/two-old-disks.md)).
`sudden` then held in 59 tries of six seeds, 904 among them. Since the fix burdens honest copies too, the fault `moved` replaces some or all folders with exact copies,
and demands full strength in 40 s. It held in three cities, with a few hundred groups; no node with many seats was tried.

**What failed besides.** With both the race detector and coverage counters, stalled nodes in `busy` left 35 calls unanswered for 3 s past their timeouts, and
missed the 8 s for progress 6 times (seed 908). No answer was wrong. That build answered a third as many calls as the one with the detector alone, which passed,
so I put it down to slowness, and did not trace it. Two other runs ended at my own mistake, a stall of 0.6 where the command allows 0.5.

**Not reached.** Snapshots of volumes or of memory, whether clients obey a diversion, bulk calls by WebSocket, and a change of level.

**A run** at `cac2e36` passed all eighteen parts (seed 941): 772,669 calls and 760 faults, 75 of them lost, old or damaged disks.
Then three ran one by one (seed 942). `sudden` held, which makes 76 tries since the fix. An edge of 128 MiB peaked at 120. After an overload, every call was answered
from the seventh second, at a capacity of 5,062 calls/s; an earlier run had the second second, at 7,593. Its one core is not reserved, and I did not trace the difference.

The edge's peak seemed to have grown by 6 MiB, in six runs against six. It was the mapped pages of a binary that the linker had just written:
with both builds copied first, two runs each gave 111 and 114 against 113 and 114. A fresh binary has reached 126.

## Seeds 951 and 908 again

Seed 951 had once given three 429s at a cut-off site, in a run whose record is gone. At 1762d9c it passed in `crowded`, `default`, `instant`, `minimal` and `far`, and seed 908 passed in `busy`, without the race detector.
Each ran once, on a machine with about twice as much work as cores. With the race detector, seed 908 left five calls unanswered, four of them [in bulk](../../bugs/serving/bulk-call-outlasts-timeout.md).
That bug, and [an entry that ignored timeouts](../../bugs/serving/cut-off-entry-ignores-timeouts.md) once its places were taken, could each explain the first 35. Both are mended. Since then, 70 s of seed 908 in `busy` left none of 97,112 calls hanging, on a machine with over ten times as much work as cores. That was one run, without the race detector.

A sweep of 1,144,471 seeds at `cac2e36` (`-from 5000000`, and on from each further 100,000) found no wrong answer and no lost write. Two seeds failed for want of tidiness or speed. In 6212711 a very late birth left an empty seat behind, and in 8205310 a retry slept after a wrong clock. Both have since been mended.

**At `92dc8aa`**, with seed 9701, the audit passed every part. `books` and `typescript` first stopped for want of `npm ci`, and were run again by themselves.
A sweep from seed 4360000000 then found [one wrong time](../../bugs/time/time-drifts-in-a-long-pause.md), and was begun again once that was mended.
