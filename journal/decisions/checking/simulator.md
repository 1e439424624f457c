# The simulator, and what it found

## The problem
The node is deterministic, so any schedule can be replayed. The question was whether the schedules are hard enough, and whether a
pass means anything. Mutants answer it: each removes one safety rule, and something must fail.

## Three ways to judge a run
| judge | mutants alive | cost |
| --- | --- | --- |
| Random faults, and the checker on the clients' history | 27 of 78, after 1,000 seeds each | 48 ms of CPU a seed |
| Plus faults aimed at kinds of message, forced takeovers and seats, a look at the disks on every reply, and stories | 4 of 78, after 2,000 seeds or 12 takes | 65 ms |
| Plus four more or mended stories | none | the same |

The first version played 12,000 seeds with one failure, and I took the node to be nearly right. It was the simulator that was weak:
"acknowledge before the sync" lasted 830 seeds, because a missing sync shows in a history only if a crash falls within a millisecond of
it and a second fault then exposes the loss. Looking at the disks when a reply leaves needs neither, and catches that mutant at its first write.
The price is that the look knows a little of the disk's layout, and it raised three false alarms in each of the first two million seeds. For a while it skipped writes from before a
jump of ten minutes, whose records may be forgotten before a snapshot carries them. Replaying the three seeds (3286602, 3360460 and 3997159
at 8190dab) showed that each time a second disk had synced a snapshot of the next version, under the same ballot: 46 for 45, 2 for 1, and 12 for 11.
So nothing was lost, but the skip was wider than the cause. Such a write now needs its tag or its version on two disks, and the three seeds pass.

Healing everything and then demanding progress also hid a whole kind of bug. Half of all seeds now keep one node failing and demand
service from the rest; 36 of the next 3,000 seeds failed.

One mutant was dropped. "A handoff goes to any run of its target" changes nothing here: an owner syncs before it sends, so a run that
forgot the ballot had never used it. I argued that and did not prove it, and the rule stays in the code.

A mutant counts as caught when any demand fails, and the same seed passes without it. For 18 of today's 81 the first failure is a stuck group
or a needless seat rather than a wrong answer.

## Bugs in the node
Seeds belong to the commit of their day, so none is given. There are 41. Two broke a promise; both are in causal groups.

| kind | bug |
| --- | --- |
| **lost write** | A removed site that was still running got a buddy's word after that buddy had let the owner seal its stream. Five seeds in the first million |
| **wrong order** | A deposed owner's stream number was given out again, and its late message ended the new stream. One seed in the first million |
| wrong refusal | An entry with a slow clock minted a request ID below the horizon; one with a fast clock pushed the horizon past every client's IDs (two bugs) |
| crash | A negative shift on the second attempt at a group whose owner is down (131 of the first 300 seeds) |
| crash | A renewal closed a site under the call that was being queued |
| crash | A new site was ticked in place of a busy one that had closed |
| group lost | The root rested on one disk for up to 2 s while shards were born and status showed full strength |
| group lost | An enlisting overtook the first update, so a birth seat never came to be; one wipe then ended the group |
| group lost | A birth that no call followed was on no disk, so repair never saw it |
| false health | A group born after the repair pass, or whose owner kept changing, was counted by nobody (two bugs) |
| false health | An old disk was ready before it had asked anyone, and never asked the partners that it had forgotten |
| false alarm | A lost introduction left a peer awaited for a minute; a new disk that restarted before joining condemned itself (two bugs) |
| stuck | Followers asked each other to vouch only when next needed, so an old restart plus one outage stopped the group |
| stuck | Candidates outbid each other for ever: one behind against one ahead, two equals, and two owners through a third seat (three bugs) |
| stuck | Calls kept going to a seat that could never win: one that was behind, one with no quorum, one among deleted seats (three bugs) |
| stuck | A candidate kept nudging a seat with no quorum; another bid again for every late answer, until it flooded the network (two bugs) |
| stuck | An answer went back by the first node on the way, which the owner could not reach |
| stuck | Timers never got a turn in a group kept busy by slow writes |
| stuck | Two hints with one ballot and different owners sent calls round in a circle |
| stuck | A takeover in a joint config handed the group straight back to the owner that had no quorum |
| stuck | A root with one seat never fed its learners |
| stuck | A removed node took a seat, and could never give it away |
| stuck | A wall clock that stepped ahead and back put off letters and timers for as long as the step |
| stuck | An owner evicted between a failed wait and its callback ran the call again for ever |
| stuck | A seat that a deposed owner had enlisted could neither win nor be deleted, and its bids deposed each true owner through a seat that lagged. Giving way was not enough: it must stop bidding |
| slow | Timers that ran slowly and were due together fired one a second. Two seeds in 306,773 |
| slow | A call outlived its timeout while the catalog was read; so did a causal read on a stalled disk (two bugs) |
| slow | A route whose nodes were all down was looked up only after two timeouts; an old miss made an owner take back the group that it had just been told to hand over (two bugs) |
| slow | Forced moves that crossed chased each other until all timed out |
| leak | A release was sent once, so a node that was out kept its seat for good; a removed seat enlisted in vain was never audited; a birth seat came into being after its release (three bugs) |

I first took the old miss for two forced moves chasing each other, and fixed that. A story with two moves passed without the fix, so I took
it out again. That was wrong too: with five moves they do chase each other, and the fix is back.

None was in the safety rules of the ordered core. Nearly all were in what surrounds it: who stands, who is asked, and what is retried.

Real processes found one that the simulator could not: a large snapshot to a copy began again every tick. It broke no promise,
since the owner answered instead. Runs now demand that a site comes to answer by itself, and that story fails without the fix.

## Sweeps
| commit | seeds | simulated hours | failures |
| --- | --- | --- | --- |
| c4ccf75 | 1,000,008 | 2,884 | 165: six broke a promise, 37 were wrong refusals, six were faults of the simulator's own, and the rest were stuck or slow |
| 8190dab | 928,616, and 71,432 more begun and stopped | 2,668 | 50: none broke a promise, five were wrong refusals, three were the simulator's own, and the rest were stuck, slow or untidy |
| e3b8246 | 306,773 | 871 | three, all stuck |
| a9244fa | 37,773 | 106 | none; at the last million's rate about two were due, so this says little |
| 090c5cb | 1,000,008 | 2,808 | 12, none a wrong answer: five calls that timed out after healing (7117071, 7172614, 7240461, 7423726, 7794704), four late timers (7010146, 7291189, 7524969, 7997392), two leftover seats (7117100, 7739242), one group under strength (7171827) |
| a0ad184 | 25,358 | 80 | one, a [lost causal write](../old-disks/old-disks.md#status-looked-well-too-soon) after two lost disks (9508185) |
| 533571a | 15,163 | 48 | none; too few to show a fault as rare as the last |

The four timers had one cause: the clock stepped ahead during a slow run, and the next period was counted from there. The five calls
were slow, not stuck: a repeat through the entry's own seat lost its way back, or an attempt at a down node was still awaited. Those nine are
fixed. Both leftover seats were deposed owners that had not heard of it, and were enlisted in vain before their release came. That voided
the release, and an owner never asked the directory about its own seat. Now one that was enlisted under a later config than its own does.
The weak group's owner had come back with an empty disk. Its heir was behind, and waited for that owner because the node was up, while the seat that
was ahead sent every call to the heir. Now the heir asks that seat to stand. All three seeds pass at 72da198 with these two changes.

Simulated hours leave out the stretches that a run skips at once.

At `8d4f6b3d`, 20,000 seeds passed: 14,000 with `-from 273000000`, 4,000 with two bad disks (`-from 4567000000`), and 2,000 with trusted disks (`-from 8862000000`).

## What is left
- A repeating timer that fires while the cluster's time is over a second ahead isn't held to its next period.
- `TestSeeds` demands three quarters of bounded and causal requests, but two thirds of strict ones: 75.0% of those were answered in 1,500 seeds, and 76.7% in 12,000.
- No mutant removes the check of a handoff's run. An owner sends only what it has synced, so a run that forgets a ballot has told nobody of it.
  A story that repeats a handoff after such a crash passed 100 takes without the check.
- The simulator runs no sandbox, adapter or real store, models no CPU time, and so says nothing about overload.
