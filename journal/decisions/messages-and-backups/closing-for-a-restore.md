# Closing functions for a restore

## The problem

The manual asked operators to keep players away during a restore, and no command could do that. A tester (a model) called 400 groups while they were restored into a new cluster. All 393 writes that were answered as saved were then erased, and the restore exited 0. A tiny limit on players was no way out, since the restore put the backup's limits back.

Some edges are always out, so whatever closes a function can't wait for every node. And an edge that is out may own groups.

## Options

| option | against it |
| --- | --- |
| A setting that entries obey | An entry that was paused or cut off hasn't heard |
| Owners obey it too | The entry is usually the owner |
| A lease on being open | Every restore would wait it out, and an edge that reaches no regional would stop serving |
| A flag in each group, set by its hold and cleared by its release | A group that is yet to be born has none. Functions would reopen group by group, and one whose release failed would stay shut |
| Refuse every call that began before the group's barrier | It also refuses the calls of functions that stay open, since their groups are held too |
| **A setting that entries and owners obey, and an owner that is behind its group's barrier first catches up** | The header needs a flag, and a group that a restore has reached reads one more key in each call |

The list of closed functions is a field of the restore's step, and not a setting of its own. Steps already can't come late or twice, and one restore already stops another. A second setting would have needed all of that again.

## Why it holds

A hold commits the barrier on a quorum, so every later owner has it. Such an owner serves only with a catalog at least that new, which says "closed" until the last step. The restore imports nothing before all holds have ended, and never imports a group whose hold failed.

A group that the restore creates has no hold before its import. But its `Born` is dated by the catalog, and serves the same way. The directory refuses a call's birth in a closed function, or the group might get another level than the backup's. A minted group that is born beyond a cut is in no backup. It is either found and held with the rest, or left alone.

## What can't be had

Edges that are cut off with most of a group's voters can't know of the restore, and must go on serving. If they are back before the group's hold gives up, their last writes are undone like any other since the backup. Only clocks could tell those from writes of a moment before the restore, and the operator could only answer by running it again. So the line is drawn where the holds end, which `GET /v1/restore` shows as the stage `importing`. Without `--overwrite` no write is undone: the restore looks again after that line, and backs out if it finds a group.

A paused owner is the common case, and can do better. Its sockets hold its peers' frames beside its clients' calls. So for 3 s after a pause, an owner that has been shown a newer catalog fetches that first. To do so at all times would delay calls after every restart of any node.

## When it fails

Before, a restore that failed for some groups advised a second run "if players are still away". Now the functions stay closed whenever a second run could help, and `--abandon` is the other way out. The record of a restore doesn't lapse while they are closed.

A restore now needs cluster version 8, since an older node would ignore the closure.

## Asking first

A restore used to empty linked groups unless an earlier one had kept their function. That took a record of spared functions, another of groups not yet emptied, and a distinction between proven and unproven links, which [still had a hole](../../bugs/backups/old-returned-message-links-revived-group.md). Asking every time deleted all three.

An import of one group compares message counts at the owner, in the turn that stages it. The command could have compared two exports, but a message might run in between, and callers of the API would have had no check. A message that the file still owes, and that has since been delivered, is no difference: nothing is doubled.

## Wrong guesses

- That a late import of an abandoned restore would meet a barrier. A player can create the group first, and that has none. A restore's requests are now also held against the owner's catalog.
- That the list of functions could be read under the last step's barrier. The holds raise more of them, so `--linked empty` failed as if another restore had begun. A test on real processes showed it.

## Tests

Stories in `backups_closure_test.go` catch a mutant of each rule. Nearly a third of the random seeds end with a restore among players and edges that miss the news. `e2e/restore_closure_test.go` pauses, kills and abandons real ones.
