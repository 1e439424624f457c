# What a restore must turn back, and what it must not

## The problem
Trying backups as a studio would showed three wrong answers. A restored wallet of 77 coins read 0, because its migration never ran. `--overwrite`
doubled 10 gems, because a trade made after the backup lived on. And watches stayed at version 320, because the group began again at 1.

## Which code wrote a group
Migration is lazy, so any real backup holds groups of several versions. An import left the version at zero, which meant "new".

| the archive says | against it |
| --- | --- |
| nothing, and the hook always runs | it runs again on migrated state, and is told no true `from` |
| the version's number | each cluster counts its own deploys: version 1 there may be other code than version 1 here, and the hook is skipped |
| **the module's hash and export, and the number as a tie-break** | code that this cluster never had has no number; the hook then gets `from` 0 |

The first format names neither. Its request records do name a version, which is a lower bound: migrations, letters and timers leave no record.
In a backup that number can be trusted, since the backup lists the versions. In a lone archive it can't, so there the hook always runs.
I first passed 0 for all old archives. That is safe for a hook that keeps a schema number, as the manual advises, but one
that tests `from == 1` would have done nothing.

A group that only letters wrote has no record. In the stored backup of the first release, such a group is migrated although it needn't be.
Nothing in the file could show otherwise.

## Overwriting
Reading for the doubled gems showed two more faults of the kind. An import never lowered a count of letters, so a letter that was
on its way in the backup was sent again and dropped as a repeat. And it kept later request records, so a purchase that had been
turned back still answered 200 when it was sent again.

Both rules are right for one group among peers that go on, and wrong when all go back together. So a restore holds every group's
mail, replaces mail and records exactly, and releases. A lone import still adds to them.

| newer groups are | against it |
| --- | --- |
| deleted | a deleted name is ended for good, so a player who joined after the backup could never come back |
| **emptied** | they stay in `list`, at their level |

A function that the backup lacks may be newer, or may be someone else's. Emptying it all could destroy data that the restore
has nothing to do with, and leaving it all could double items. Its groups are emptied only if a chain of messages links them to the backup's.

A group that was deleted after the backup can't come back. The restore names it, and goes on.

## Versions and epochs
The archive's version is not enough: the group went on after it was saved, in a cluster that may be gone. Adding a large
constant fails when one backup is restored twice. An import therefore takes the clock as a floor: microseconds for the version, and
milliseconds for the epoch. No group counts that fast, and both stay below 2^53, so JavaScript reads them exactly. The numbers cost a restored
group about 12 more bytes in each header and record. Within a cluster they rise whatever the clock says.

## A new level
A group keeps its level for life, so a deploy from causal to strict left code that counted on order running on causal groups.
Converting would mean sealing every site's stream, those that are cut off too. Refusing every change would trap a developer
who has yet to make a group. So the root refuses a new level unless the deploying node has searched the directory, and found no group at another.
A group that is born during that search, or at a node that has yet to hear of the deploy, can still get the old level.
