# The tests that were changed for cluster version 9

When a fault test fails, the system is fixed, and the test's limits, timing, workload and seed stay. A test that was itself wrong may be replaced only by one as strict.
A second reader (a model), who wrote none of the changes, read every change since e568804f to a test, story, checker or harness that existed then. New cases, stricter demands and new signatures are left out below.

## Not justified

| test | change | what it hid |
| --- | --- | --- |
| The model of sheets (87c8ceec, b607a324) | Its recorded search stopped at 4 million states, not 12 | Seven scenes went one to four steps less deep, just as the rules of a merge changed. The reader searched all nine unfinished scenes to 12 million, and found no fault |
| The seeds with wrong clocks (bfcda4db) | Ended tokens pass after a boot of most regionals and half of the edges, as after such a freeze | Seed 2290 had found a real hole, and one try at a fix had failed. The excuse stays, and [the hole](../../bugs/time/frozen-node-takes-ended-tokens.md) now has a test of its own, and a row under security. Take the excuse out with the fix |

## The test was wrong

| test | change | why it is as strict |
| --- | --- | --- |
| `TestLanesOnThreadsKeepCallsInTimePastTheirCapacity` (98032389) | Its 95% is for the mean of eight seeds, after seed 1 failed | The reader played those eight on both trees. e568804f has 89.8 to 100%, with a mean of 97.4; this one has 91.1 to 100%, and 97.6. So one seed measured chance. Its other demands now hold eight times |
| `TestVerdictsAndTakeoversAreCountedByCause` (e3b9f08d) | No warning reaches the standby | It tests the counts, and either cause was a right one. They are still exact |
| "a roll is held back until its player has left" (eec1c7bb) | Its reader avoids the node whose calls are held | That node could never answer. The limit is the same |
| "a read is held at an owner that was deposed long ago", and a story of `backups/deposed.go` (2ef79af2, 7bd45569) | The old owner hears of no debt | It would learn that it is deposed, and the mutants would survive. This restores the case |
| Stories of `clocks`: `loseProbes`, the drained regional, the voter that is caught up (77db6775, 053f1f96, 863de91c) | Frozen nodes hear each other; a stop lasts 3 s; a fixed 20 ms became a wait for the condition | Each only makes the set-up reach its case. No demand changed |
| `TestVolumesThatAllGoBackLoseNoWrite` (6137f209) | Frames in flight end first | It is expected to fail, and this makes the loss certain |
| `TestWhatLibrariesRefuseIsAProblemToo` (a48f708d) | A head of 100,000 bytes, not 70,000 | On a reused connection the smaller one is read, and rightly says `no`. It never reached the library's refusal |
| The checker's script with two attempts of one put (a48f708d) | The denied attempt is now the first | The checker has become stricter, and would fail the old script for another reason |
| The checker's new rule on a denied repeat (f7fe95b9) | It passes over the attempts that a replay records | A client counts its own attempts, so each error speaks only for one. The rule is new, so the checker is no looser than it was |
| Two stories of an owner that ends a move unseen (5c888598) | The group is moved off three edges before it is judged | Only a story can make such a set. The reader saw both mutants still caught |
| Conformance's `cutOff` (bfcda4db) | The client that writes next makes the last write before the cut | A write behind a faster clock's may get `stale_id`, as the guide says. That this failed the story is inferred, not shown |
| Conformance's scripted site (bfcda4db) | It calls no read out of turn | No node does |

## The product changed on purpose

Each of these follows a fix whose cost is recorded.

| test | change | verdict |
| --- | --- | --- |
| "the regionals and an edge are out for two days" (b14cfc0a) | A causal group, where it had a strict one | Justified, and the dearest: strict groups on edges now stop five minutes into an outage of all regionals. That is [the price of safe recoveries](../old-disks/a-lease-for-recoveries.md), and `disks/tenure.go` demands it |
| Stories, seeds and e2e tests of `recover` (b14cfc0a) | They wait out the tenure | Justified, as the command does. They now also demand that nodes which were given up serve nothing |
| Two stories of two old disks among three (b591b2de) | The operator may have to give one up | Justified: to go on by itself [lost a write](../../bugs/disks/root-loses-write-beside-unmounted-volume.md) |
| "a power cut costs the root a disk…" (b591b2de) | It demands a write with no operator. The old demands moved to a story with two disks | Stricter |
| `TestSoundGroupsAnswerAfterADisasterThoughADiskIsHeld` (ba7bf059) | Deleted, with its row | Justified: the disaster test now demands those writes at any entry, before the operator acts |
| Refusals in e2e tests, the audit and the simulator's histories (a48f708d, c9c18160, 36b42ccc) | A first attempt is marked, and a repeat is told `unknown` | Justified: `no` [was false](../bounded-and-causal/not-applied.md) of repeats. The checker has a new rule for that |
| Two stories of a server's write that reads (ff6c9bcd) | It asks to be raised | Justified. One also demands `stale_id` without that, and the model has lost an exception to its promise of order |
| The seeds with sheets, and the model (ff6c9bcd, d654be7d) | A deploy excuses a lost session only beside a migration, an upgrade or a clash | Stricter. But only 18% of those seeds now have no operator at all, where 60% had |
| "a deploy waits for no site, and drops its sheet" (ff6c9bcd) | Deleted | That was the bug. Its two mutants are caught by the story of a migration |
| "keys end at a watched site that has restarted…" (8f51c1ad) | It demands the right answer, not a refusal | Stricter |
| `TestACallKeepsToItsBudget` (5ba27924) | 900 bytes a call, not 880 | Justified: a fix takes 19, and [the budget's entry](../call-cost/call-budget.md) says so |
| `stage.List`, and a delete in `outbox/returned.go` (dd422684, be130ff1) | They go through a regional | So do the real commands |
| Tests of what cluster version 7 refused, of scripts' unused imports, and of a slow start's need (1f5292fa, c30a1650, f7fe95b9) | Deleted | No node of this release works at version 7 |
| The fifth release's hooks and leftover writes (1f5292fa) | It is upgraded with a stop | Justified, since only the last release upgrades with none |
| Mutants of slow requests, backstops, swamped voters and recoveries | Renamed, or moved to other stories | Each still has a story that must catch it |

## Gaps that these leave

- No test on real processes has a cut-off site of e568804f hold a sheet through a rolling upgrade. `TestEarlierReleasesOpenWhole` has one through a stop.
- The mutant "only the last writer's feed counts as complete" is gone (ba7bf059), since a newer rule covers its story. The older rule stays for the platform's own writes, and nothing shows that it is needed.
- A replay records no client's last word on a call. So only the simulator and the clients' own tests check that a repeat is never wrongly told "not applied".
