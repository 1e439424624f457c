# What can't be known of a migration, and what was hidden

## A first-release backup may be migrated twice

An archive of format 1 has a group's keys and request records. A record names the version that ran it, but migrations, messages and timers leave none.

Take a migration that doubles a number. In one cluster a message writes 10 under version 1, version 2 is deployed, and a read migrates it to 20. In another a message writes 20 under version 1,
and version 2 is deployed and never called. The two backups are the same, byte for byte. The first group must not be migrated, and the second must. So no restore can be right for both.

At first `restore` migrated such groups, and named them afterwards. It now [asks before it changes anything](../../bugs/backups/first-backup-migrates-twice.md).

## A migration that fails only on late writes

[Late writes](../bounded-and-causal/late-writes.md) are acknowledged, so they can't be dropped, and they can't be merged until the migration takes them. Their stream stalled with one line in the owner's log, and the migration ran again at every push, four times a second.

The stall is now a failure in the group's state, beside those of [messages](failed-messages.md). So `status`, `failed`, `retry`, the metric and its alert cover it with no code of their own, and it backs off as they do. It can't be discarded.
