# The testers' scripts, and the tests that stand in for them

## The problem

Independent testers (models) left 328 scripts, each of which shows one bug of an earlier release on real processes. They are not in this repository, and most have an entry of their name under [bugs/](../../bugs).
This release removes or refuses things that many of them need for their set-up. A script that can't start proves nothing, so each needs a reason, and a test that is as strict.

All were run once, nine at a time on a very busy machine: 268 held, 7 showed, and 53 could not start or finish. A script whose set-up could be put in today's terms was run again in those.

## Those that showed

| script | why |
| --- | --- |
| backup-partial-with-two-edges-out | It is the open [list-partial-beside-most-first-seats](../../bugs/membership/list-partial-beside-most-first-seats.md) |
| date-step-and-kill-stop-groups | It is the open [date-step-beside-kill-stops-groups](../../bugs/disks/date-step-beside-kill-stops-groups.md) |
| cut-off-site-refuses-all-after-deploy | The site now answers reads. The script also demands an add, which no cut-off site takes. See the story "a site hears of a step, and is cut off before its group is called" |
| request-passes-mended-ones, promise-check | They demand that HTTP requests come in order, which now takes `InOrder`. With it, both hold |
| record-check | It demands a voter on a regional. With a backstop counted as that, it holds |
| own-views-stall-edge | It times calls, and 18% were late where it allows 15%, on cores with several times the work that they could do. On quiet cores 0 to 1% were, in three runs |

## Those that hold with today's set-up

| scripts | what had changed |
| --- | --- |
| erase-recipe-misses-groups, one-player-name-breaks-owners-query, player-sets-any-team-score | They read commands out of pages that have moved |
| restore-one-player-fails-after-trade | The same, and an import across a trade needs `--despite-messages` |
| restore-keeps-busy-market, restore-keeps-linked-group | A restore needs `--linked empty` |
| closed-peer-port-stalls-repair, one-name-for-seeds-never-joins | A public address needs TLS or `--plain-http` |
| finish-at-old-node-exits-0, finish-bars-node-that-answers | The release that upgrades with no stop is now the fifth |
| deploys-beside-absent-site-pass-memory, deposed-owner-gives-migration-error, failed-migration-lets-old-write-land-last, reads-apply-shorter-life-span, repeat-refused-after-deploy | A hook can't be rolled back or dropped. They deploy new code instead, or a named step |
| no-node-can-join-after-many-deploys | A second rollback needs a number |
| majority-side-entry-gets-no-quorum | The group's regional is a backstop |
| partial-restore-empties-old-groups | A shard has five voters, so three regionals must go out |
| call-off-under-a-read-fences-nothing, peers-restart-floods-edge-with-vouches, read-with-reused-id-sees-expired-key | Nothing. Mono was missing, or the machine was too busy for the set-up |

One showed once it could start: [erased-player-is-in-new-backups](../../bugs/backups/erased-player-is-in-new-backups.md). The manual had described it, but the known issues had not listed it.

## Those that need what is gone

Names in quotes are stories, of the simulator unless the row says otherwise.

| scripts | they need | what holds the line now |
| --- | --- | --- |
| add-to-renewed-counter-is-lost, addfor-lost-counter-stays, late-addfor-loses-saved-adds, late-renewal-drops-saved-add, rerun-misses-keys-that-expired-since | A cut-off site that adds, or runs a write that reads | It refuses: `TestWritesInACut`, `TestOnlyALonePutOrDeleteIsPortable`, "a site takes only what is portable". For the strict half of the second, `TestACounterEndsThoughItsCallOutlastsTheEnd` |
| group-delete-drops-saved-messages | A cut-off site that sends a message | `TestOnlyALonePutOrDeleteIsPortable`, and "a delete waits for no site, and drops its sheet" |
| late-add-brings-back-deleted-count, late-delete-of-expiring-key-is-lost, late-delete-takes-counter-twice, late-write-is-applied-in-part, late-write-repeats-migration-message, late-write-undoes-writes-to-other-keys, late-writes-take-minutes-to-merge, remove-loses-writes-kept-for-migration, stalled-writes-block-all-causal-writes | A site's write that is merged after a migration | No such write is saved, or merged: "a migration waits for no site, and drops its sheet", "sites are cut off and written to, through two deploys". For an earlier release's, "leftover writes are from before a migration" |
| cut-off-site-writes-over-restore, delete-after-import-takes-unseen-adds | One that is merged after an import | "an export and an import wait for no site, and the import drops its sheet", "an import undoes a sheet that was merged" |
| backup-lacks-saved-causal-writes, early-writes-pass-group-limit, remove-discards-saved-causal-writes | A site that answers `Saved: yes` without its owner | Only a commit is saved: `TestWritesInACut`, `TestAFarSitesWriteKeepsToTheLimitOfAGroupThatHasJustBeenFilled`, "a sheet is on a disk that is retired" |
| cut-off-site-writes-with-retired-code, dropped-migration-hangs-new-owner, failed-postponed-migration-is-skipped, rolled-back-migration-still-runs | A migration that is postponed for a site, and then dropped or rolled back | `TestMigrationsAreAListThatOnlyGrows`, "a bad step is emptied while a group's site is cut off", "a group owes a dropped hook at an owner that hasn't loaded it, or can't", "a hook runs and is dropped before a site's copy shows it" |
| flush-hides-lost-local-writes, refused-local-write-lands-after-next, refused-repeat-lands-after-next, resent-write-loses-to-earlier-write | A client that sends local writes again | The conformance stories "a local write is never sent again", "a flush tells of a lost sheet" and "a local write doesn't replace one that follows its failed repeat" |
| client-drops-its-site-in-the-next-cell, flush-leaves-session-that-no-site-serves, watch-never-tries-site-of-its-session | `LocalWrites`, where a function now declares local keys | The conformance stories "a group stays with its cut-off site from the next cell", "a flush waits until the session names no sheet" and "a watch finds the cut-off site of an added session" |
