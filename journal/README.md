# Journal

An entry under [decisions](#decisions) records one design decision: the problem, the options with their figures, the choice, and the wrong guesses.
One under [bugs](#bugs) says who found a bug, how it showed, its cause, its fix and its test. Those still open are the [known issues](../docs/known-issues.md).
The testers, developers and maintainers that entries mention are all models.

An entry describes the code as it was when it was written, in the words of that time, which [the glossary](../docs/glossary.md#older-words) maps to today's.
[The docs](../README.md#docs) describe today's, and [experiments/](../experiments) keeps the designs that lost.

<!-- The rest is written by: go test ./journal -record -->

## Decisions

### Bounded and causal

- [Which answers need no quorum](decisions/bounded-and-causal/answers-without-a-quorum.md)
- [Which bounded groups get a copy, and which reads it may answer](decisions/bounded-and-causal/bounded-copies.md)
- [A causal delete takes only the adds that it had seen](decisions/bounded-and-causal/causal-deletes.md)
- [A causal write runs at the owner](decisions/bounded-and-causal/causal-writes-at-the-owner.md)
- [A causal write waits for two disks, and hurries no others](decisions/bounded-and-causal/causal-writes.md)
- [The cluster keeps its own time](decisions/bounded-and-causal/cluster-time.md)
- [A counter is an integer, and has an end](decisions/bounded-and-causal/counters.md)
- [A causal write that can't be merged rightly is kept](decisions/bounded-and-causal/kept-writes.md)
- [Old code's causal writes go through the migration](decisions/bounded-and-causal/late-writes.md)
- [A causal write is saved or refused, and a session is told what it has lost](decisions/bounded-and-causal/lost-writes.md)
- [What it costs to keep local writes in order](decisions/bounded-and-causal/refusing-for-order.md)
- [A resent write stands in for the first](decisions/bounded-and-causal/resent-writes.md)
- [Retaining expired values for late writes](decisions/bounded-and-causal/retained-values.md)
- [Bounded reads when the monotonic clock misses time](decisions/bounded-and-causal/stopped-clocks.md)
- [A sum past 64 bits](decisions/bounded-and-causal/wide-counters.md)
- [A wrong wall clock expired keys](decisions/bounded-and-causal/wrong-clocks.md)

### Call cost

- [One loop, and a crew for the other cores](decisions/call-cost/all-cores.md)
- [Who writes a call's answer](decisions/call-cost/answering-clients.md)
- [What a call costs inside the nodes](decisions/call-cost/call-budget.md)
- [A reply says where its time went](decisions/call-cost/call-timing.md)
- [Beside a slow disk, clients end a gap and peers don't](decisions/call-cost/clients-end-a-gap.md)
- [Why a call at 500/s costs fifteen times one at saturation](decisions/call-cost/cold-calls.md)
- [A busy edge always paces, and a call with no time to spare rings it](decisions/call-cost/doorbell.md)
- [What an idle node spends](decisions/call-cost/idle-cost.md)
- [No goroutine for a client's connection](decisions/call-cost/idle-sockets.md)
- [The lane boundary](decisions/call-cost/lane-boundary.md)
- [Lanes on threads](decisions/call-cost/lanes-on-threads.md)
- [A call leaves the runtime's monitor thread asleep](decisions/call-cost/monitor-thread.md)
- [What a wake-up costs, and how to wait](decisions/call-cost/one-poller.md)
- [Paced turns, while calls have time to spare](decisions/call-cost/paced-turns.md)
- [Where a saturated cluster's time goes](decisions/call-cost/saturation.md)
- [What a one-core edge showed](decisions/call-cost/small-edges.md)
- [A frame can wait while its caller does](decisions/call-cost/spare-frames.md)
- [One wake-up for each event](decisions/call-cost/wake-ups.md)
- [The way of a frame and of a client's call through a node, and its collections](decisions/call-cost/way-of-a-call.md)
- [Work that nobody waits for rides on work that somebody does](decisions/call-cost/work-at-leisure.md)

### Checking

- [A checker that copes with hot groups](decisions/checking/checker.md)
- [Checking a crowd's answers, and who is missing from them](decisions/checking/checking-a-crowd.md)
- [Outside checks: one lost write, and eleven other faults](decisions/checking/independent-check.md)
- [Reading the code against what it stands on](decisions/checking/library-review.md)
- [One supervisor owns a machine's nodes](decisions/checking/local-cluster.md)
- [What a passing replay proves](decisions/checking/replay-evidence.md)
- [The simulator, and what it found](decisions/checking/simulator.md)
- [The checker holds a function with no local writes to more](decisions/checking/stronger-checker.md)

### Clients

- [When an entry may say that nothing was applied](decisions/clients/applied.md)
- [Order across sites and deploys](decisions/clients/calling-off.md)
- [What a client does when its past, or its network, is taken away](decisions/clients/client-recovery.md)
- [One test suite for every client](decisions/clients/conformance-suite.md)
- [The console](decisions/clients/console.md)
- [Keeping a stolen edge from the platform](decisions/clients/containing-a-stolen-edge.md)
- [Credentials that a stolen edge can't use or undo](decisions/clients/credentials.md)
- [The C# client](decisions/clients/csharp-client.md)
- [Tokens that can do one thing, and end when they should](decisions/clients/limited-tokens.md)
- [Building a raid boss as a new user](decisions/clients/raid-boss.md)
- [Watchers share a run](decisions/clients/shared-watches.md)
- [The TypeScript client](decisions/clients/typescript-client.md)
- [Keeping one client's writes in order](decisions/clients/write-order.md)

### Consensus

- [A read that brings its own vote](decisions/consensus/assent.md)
- [Replicas catch up from one history a node](decisions/consensus/catching-up.md)
- [Bounded writes from far away](decisions/consensus/far-bounded-writes.md)
- [A hedge in place of the spare follower](decisions/consensus/nearest-quorum.md)
- [Splitting the mesh, and taking the decisions out of the replica](decisions/consensus/node-parts.md)
- [One commit path, one queue, and typed operations](decisions/consensus/one-commit-path.md)
- [A write waits for one sync, not three](decisions/consensus/one-sync.md)
- [The ordered core: no adoption, whole headers, and snapshots without a frozen view](decisions/consensus/ordered-core.md)
- [A fork is patched](decisions/consensus/patches.md)
- [etcd's raft, one instance a group, against the core](decisions/consensus/raft-per-group.md)

### Deploys

- [How long a node goes by a catalog that it can't check](decisions/deploys/leases-on-the-catalog.md)
- [Which life span holds for a group](decisions/deploys/which-life-span-holds.md)
- [Which migration a state owes](decisions/deploys/which-migration-is-owed.md)

### Functions

- [A Go guest's first allocations are bumped](decisions/functions/bump-allocator.md)
- [A dear method beside cheap ones](decisions/functions/dear-methods.md)
- [What a Go guest spends its time on](decisions/functions/guest-cost.md)
- [The meter, wazero's code, and other engines](decisions/functions/guest-engines.md)
- [Preparing a module once per machine, and the JavaScript guest](decisions/functions/guest-images.md)
- [Stopping a guest, and running it within the node's turn](decisions/functions/guest-metering.md)
- [Resetting a guest between calls](decisions/functions/guest-reset.md)
- [A Go guest's JSON is done by the host](decisions/functions/host-json.md)
- [Why Go's calls were later than TypeScript's](decisions/functions/late-lists.md)
- [Sharing the turns and the workers](decisions/functions/long-calls.md)
- [A hundred modules on one edge](decisions/functions/many-modules.md)
- [A compiler of our own, and why it isn't shipped](decisions/functions/own-compiler.md)
- [A node runs its own copy of an image](decisions/functions/private-images.md)
- [Ranking and searching in the host](decisions/functions/ranked-reads.md)
- [A reset restores only what that method writes](decisions/functions/resets-by-method.md)
- [The same limits on every node](decisions/functions/same-limits.md)
- [Making ordinary TypeScript fast](decisions/functions/script-runtime.md)
- [A slow read is confirmed while it runs](decisions/functions/slow-reads-confirmed-meanwhile.md)

### Measuring

- [What a whole metro showed that a district had hidden](decisions/measuring/a-crowded-edge.md)
- [The baseline](decisions/measuring/baseline.md)
- [The district, beside the third release](decisions/measuring/cheaper-and-sooner.md)
- [A commute at three sizes, simulated](decisions/measuring/commute-at-size.md)
- [What the fixes for wrong answers cost the game](decisions/measuring/cost-of-right-answers.md)
- [What the fixes since the fourth release cost the district](decisions/measuring/cost-of-the-fixes.md)
- [The same district, on hosts of every temper](decisions/measuring/district-runs.md)
- [The first release's figures](decisions/measuring/first-figures.md)
- [The fourth release's figures](decisions/measuring/fourth-release.md)
- [Lanternfield's full size, again](decisions/measuring/full-size.md)
- [Waking the generator once a beat](decisions/measuring/generator-on-a-beat.md)
- [Phones took the file with which a fault is ordered](decisions/measuring/generator-open-files.md)
- [Figures that left the manual](decisions/measuring/older-figures.md)
- [A park, and how a test city serves TLS](decisions/measuring/park.md)
- [Keeping the generator's timers out of the latency](decisions/measuring/replay-timing.md)
- [Up the rungs, on many machines](decisions/measuring/rungs.md)
- [Lanternfield's size: it stands, and it is late](decisions/measuring/scale.md)
- [Where the town's late calls come from](decisions/measuring/town-accounting.md)
- [Making the generator no kinder than life](decisions/measuring/true-measure.md)
- [What each rule of pacing costs, and buys](decisions/measuring/what-pacing-buys.md)

### Messages and backups

- [An archive comes in parts, and an import rolls forward](decisions/messages-and-backups/archives-in-parts.md)
- [A backup is a list of exports](decisions/messages-and-backups/backup.md)
- [Backups in bulk](decisions/messages-and-backups/bulk-backups.md)
- [A change feed: a backlog in each group, and logs on the regionals](decisions/messages-and-backups/change-feed.md)
- [What a feed costs, and what was taken off it](decisions/messages-and-backups/cost-of-a-feed.md)
- [A failed message stays with its sender](decisions/messages-and-backups/failed-messages.md)
- [What can't be known of a migration, and what was hidden](decisions/messages-and-backups/first-backups.md)
- [A restore revives a deleted group as a new generation](decisions/messages-and-backups/generations.md)
- [Groups that ended early, late or never](decisions/messages-and-backups/life-spans-meet-other-features.md)
- [Groups that end, and leave nothing behind](decisions/messages-and-backups/life-spans.md)
- [Forgetting a sender safely](decisions/messages-and-backups/message-counts.md)
- [Messages in batches](decisions/messages-and-backups/messages-in-batches.md)
- [HTTP requests are letters](decisions/messages-and-backups/outbound-requests.md)
- [Only new work is refused for room](decisions/messages-and-backups/room-for-owed-work.md)
- [Requests and batches in the simulator's seeds](decisions/messages-and-backups/seeds-with-requests.md)
- [What a restore must turn back, and what it must not](decisions/messages-and-backups/turning-back.md)
- [A list waits for the nodes that may hide a newborn](decisions/messages-and-backups/waiting-lists.md)

### Old disks

- [A bad block is rebuilt, or else cut out](decisions/old-disks/bad-blocks.md)
- [Checking a replica against its stamp](decisions/old-disks/checksums.md)
- [A store that knows what it has lost](decisions/old-disks/damaged-stores.md)
- [A slow scrub for seats that were never told](decisions/old-disks/needless-seats.md)
- [Exposing an old copy of a disk](decisions/old-disks/old-disks.md)
- [Repair at full size](decisions/old-disks/repair-at-size.md)
- [Added regionals take their share of the directory](decisions/old-disks/sharing-the-directory.md)
- [Costs that grew with the cluster](decisions/old-disks/ten-times-the-size.md)
- [Two disks that go back together](decisions/old-disks/two-old-disks.md)

### Outages

- [Electing a group when it is called](decisions/outages/bids.md)
- [A busy cell's outage, and which voters bear it](decisions/outages/busy-outage.md)
- [Why calls at a standby were late](decisions/outages/calls-at-the-standby.md)
- [How a client gets round its own entry](decisions/outages/client-outages.md)
- [A cluster version, for upgrades with no stop](decisions/outages/cluster-version.md)
- [A node in a container](decisions/outages/containers.md)
- [Verdicts, eager takeovers, and the storm that they started](decisions/outages/failure-detection.md)
- [What a stopping node hands over](decisions/outages/handing-over.md)
- [A removal that failed, and happened anyway](decisions/outages/late-removals.md)
- [One box to a name](decisions/outages/one-box-a-name.md)
- [What is left of an outage, and what a fence would buy](decisions/outages/outage-account.md)
- [A pulse from a busy edge to its standby](decisions/outages/quick-verdicts.md)
- [A restart beside an outage](decisions/outages/restarts.md)
- [A verdict acts in stages](decisions/outages/staged-verdicts.md)
- [Takeover by promises alone, and the way back](decisions/outages/takeover.md)
- [Telling thousands of clients about one node](decisions/outages/telling-clients.md)
- [A box that dies in a wide power cut](decisions/outages/trusted-disks.md)
- [A voter at the standby](decisions/outages/voter-at-the-standby.md)
- [Three voters, one out and one killed](decisions/outages/watermark.md)

### Overload

- [A budget that is short costs those who hold most](decisions/overload/budgets-cost-their-largest-holders.md)
- [Work that a crowd multiplies](decisions/overload/chores.md)
- [A collapse, and who kept it going](decisions/overload/collapse.md)
- [A crowd in an outage](decisions/overload/crowd-in-an-outage.md)
- [One edge at twice its capacity](decisions/overload/excess-at-one-edge.md)
- [When a node is only just short](decisions/overload/near-saturation.md)
- [One rule for overload](decisions/overload/overload.md)
- [A crowd that reconnects at once](decisions/overload/reconnect-storm.md)
- [When a node refuses calls](decisions/overload/refusing-calls.md)
- [Slack in a crowd, and paced huge pages](decisions/overload/slack-in-a-crowd.md)

### Placement

- [What is late on a cold day](decisions/placement/a-cold-day.md)
- [A minted birth waits for one sync, not three](decisions/placement/birth-in-one-sync.md)
- [A birth is one insert](decisions/placement/birth.md)
- [A bulk load](decisions/placement/bulk-load.md)
- [What a move costs, to its nodes and to its neighbours](decisions/placement/cheaper-moves.md)
- [A function's deadline, and the cluster's conditions](decisions/placement/deadlines.md)
- [Half the moves, with as many calls on time](decisions/placement/fewer-moves.md)
- [Every edge knows its metro's owners](decisions/placement/finding-a-group.md)
- [A name that has lost its disks is born elsewhere](decisions/placement/lapsed-names.md)
- [Minted names](decisions/placement/minted-names.md)
- [Telling a busy machine from a bad place](decisions/placement/pressure.md)
- [Which replica set, and how to price lateness](decisions/placement/replica-menu.md)
- [A player who turns up brings its groups](decisions/placement/turning-up.md)
- [When a group moves](decisions/placement/when-to-move.md)

### Slow nodes

- [What a metro on noisy hosts spends](decisions/slow-nodes/a-noisy-metro.md)
- [A slow box is left in a second or two](decisions/slow-nodes/a-slow-box.md)
- [A bystander holds its verdict until it needs one](decisions/slow-nodes/bystanders.md)
- [A slow edge sends its clients next door](decisions/slow-nodes/diverting.md)
- [Three things that were up, and no use](decisions/slow-nodes/half-broken.md)
- [Both lanes, while packets are being lost](decisions/slow-nodes/lost-packets.md)
- [A spare beside a slow peer](decisions/slow-nodes/slow-peers.md)
- [A whole domain goes out](decisions/slow-nodes/stranded-domain.md)
- [The work that a cluster makes when nothing is out](decisions/slow-nodes/work-with-no-fault.md)

### Storage

- [Slots that come in bulk go straight to the last level](decisions/storage/bulk-tables.md)
- [What grows in a long run](decisions/storage/long-run.md)
- [A log of our own in front of Pebble](decisions/storage/own-log.md)
- [A sync can wait while its caller does](decisions/storage/shared-syncs.md)
- [Request records that are short-lived, and cheap to forget](decisions/storage/short-lived-records.md)
- [A write in passing opens no site](decisions/storage/sites-for-passers-by.md)
- [What a read and a write of a group's state cost](decisions/storage/store-layout.md)
- [What a store does in hours, and on a large machine](decisions/storage/store-limits.md)
- [The store's locks, seeks and cache misses](decisions/storage/store-misses.md)
- [A sync in two steps, not three](decisions/storage/sync-steps.md)
- [Compactions for tombstones](decisions/storage/tombstones.md)

### Time

- [Dates go only by a time that other nodes bear out](decisions/time/a-time-that-others-bear-out.md)

## Bugs

### Backups

- [A group whose many senders didn't exist could never be deleted](bugs/backups/absent-senders-block-delete.md)
- [A backup after a restore that had failed for some groups passed for a whole one](bugs/backups/backup-after-failed-restore-doubles-items.md)
- [A backup amid a batch lost the messages that had failed](bugs/backups/backup-amid-batch-loses-messages.md)
- [An incomplete backup replaced any file named `FILE.partial`](bugs/backups/backup-clobbers-partial-file.md)
- [A backup beside a restore passed for a whole one](bugs/backups/backup-during-restore-loses-items.md)
- [A backup ended an operator's hold](bugs/backups/backup-ends-operators-hold.md)
- [A backup got small calls refused](bugs/backups/backup-gets-small-calls-refused.md)
- [A command waited for ever on a paused node](bugs/backups/backup-hangs-on-paused-node.md)
- [A backup held old settings](bugs/backups/backup-has-old-player-settings.md)
- [A backup that exited 0 lacked saved causal writes](bugs/backups/backup-lacks-saved-causal-writes.md)
- [Two dead edges made every backup partial](bugs/backups/backup-partial-with-two-edges-out.md)
- [A backup's own exports crowded each other out](bugs/backups/backup-refuses-its-own-exports.md)
- [A backup beside many lost groups saved nothing](bugs/backups/backup-saves-nothing-beside-many-lost-groups.md)
- [An import that broke off left its parts in the group for good](bugs/backups/broken-import-leaves-parts.md)
- [A bulk import with a hold made a causal group of a strict function](bugs/backups/bulk-import-makes-causal-group-of-strict-function.md)
- [Removing a dead site's buddy made every backup partial](bugs/backups/clean-remove-spoils-backups-beside-outage.md)
- [A cut-off site confirmed a write that a restore had undone](bugs/backups/cut-off-site-confirms-undone-write.md)
- [A cut-off site's old writes landed on top of a restore](bugs/backups/cut-off-site-writes-over-restore.md)
- [A step of the date ended a backup's hold on message counts](bugs/backups/date-steps-during-backup.md)
- [After an import, a site's pending delete took adds that it never saw](bugs/backups/delete-after-import-takes-unseen-adds.md)
- [A failure that no restore could mend made backups partial for a day](bugs/backups/deleted-group-makes-backups-partial.md)
- [A deposed owner confirmed a write that a restore had undone](bugs/backups/deposed-owner-confirms-undone-write.md)
- [A deposed owner told a restored sender that its message had run](bugs/backups/deposed-owner-swallows-message-after-restore.md)
- [A drained buddy and a restart made backups partial](bugs/backups/drained-buddy-spoils-backups-after-restart.md)
- [A dump left out live keys by the operator's clock](bugs/backups/dump-drops-live-keys-by-own-clock.md)
- [An edge passed requests to a regional that was cut off from the root](bugs/backups/edge-passes-exports-to-cut-off-regional.md)
- [A game with life spans could seldom be restored in place](bugs/backups/ended-groups-block-restore-in-place.md)
- [An export over HTTP that lacked saved writes answered 200](bugs/backups/export-over-http-hides-lack.md)
- [Exports side by side took a node past its memory](bugs/backups/exports-pass-memory-budget.md)
- [A refused import left its group created](bugs/backups/failed-import-creates-group.md)
- [After a restore into a new cluster, the feed reused versions](bugs/backups/feed-reuses-versions-after-restore.md)
- [A first-release backup was migrated twice](bugs/backups/first-backup-migrates-twice.md)
- [A large group of a first-release backup was refused](bugs/backups/first-backup-of-large-group-is-refused.md)
- [An export of the first release made a causal group of a strict function](bugs/backups/first-release-import-makes-causal-group.md)
- [In a new cluster, a forgotten receiver gave back a message that may have run](bugs/backups/forgotten-receiver-returns-message-after-restore.md)
- [Groups ended amid a restore into a new cluster](bugs/backups/groups-end-amid-fresh-restore.md)
- [Deleting a group with very many peers stalled backups](bugs/backups/huge-counts-block-delete-and-backups.md)
- [A refused import advised the flag that it had been given](bugs/backups/import-advises-a-flag-that-was-given.md)
- [After a restore, importing a later export swallowed a waiting message](bugs/backups/import-after-restore-swallows-waiting-message.md)
- [An import dropped a message that had never run](bugs/backups/import-drops-unsent-message.md)
- [A request that an import had undone was answered as saved](bugs/backups/import-keeps-undone-request-ids.md)
- [An import made a causal group of a function that had become strict](bugs/backups/import-makes-causal-group-of-strict-function.md)
- [An import skipped a dropped hook while another was deployed](bugs/backups/import-skips-dropped-hook-under-next-hook.md)
- [A player who was restored from before a dropped hook had no gems](bugs/backups/import-skips-dropped-migration.md)
- [An import under another name swallowed a message](bugs/backups/import-swallows-waiting-message.md)
- [An import under another name sent the group's own messages to the old name](bugs/backups/import-under-new-name-misdirects-response.md)
- [A restore that was interrupted and run again at once made later restores hang](bugs/backups/interrupted-restore-blocks-all-restores.md)
- [An interrupted restore named no revived group](bugs/backups/interrupted-restore-names-no-revived-group.md)
- [A receiver that a restore kept could run a message again](bugs/backups/kept-receiver-runs-a-message-again.md)
- [A sender that a restore kept dropped a message that it had undone](bugs/backups/kept-sender-drops-undone-message.md)
- [A kept write hid a restore from its Go client](bugs/backups/kept-write-hides-a-restore.md)
- [An abandoned restore's first request could stop a later restore](bugs/backups/late-first-barrier-stops-later-restore.md)
- [A restore's hold came after its release](bugs/backups/late-hold-stops-messages.md)
- [A late import erased the writes that had followed its repeat](bugs/backups/late-import-erases-saved-writes.md)
- [Finishing a restore that was all but over emptied groups that it had kept](bugs/backups/late-interrupted-restore-empties-live-function.md)
- [A finished restore's batch erased later writes](bugs/backups/late-restore-batch-erases-writes.md)
- [A stopped restore's delete could pass the next restore's barrier](bugs/backups/late-restore-delete-passes-barrier.md)
- [A second restore left an ended group alive and empty](bugs/backups/later-backup-leaves-ended-group-alive.md)
- [A message from before a restore ran at a node that hadn't heard of it](bugs/backups/letter-passes-unheard-barrier.md)
- [Beside one lost group, a restore made every function's backups partial](bugs/backups/lost-group-spoils-backups-after-restore.md)
- [Beside many lost groups, a restore made a day's backups partial](bugs/backups/many-lost-groups-spoil-backups-after-restore.md)
- [A new cluster's samples made it refuse an earlier release's backup](bugs/backups/new-samples-block-old-backup.md)
- [A message that came back before the upgrade made a restore empty its sender](bugs/backups/old-returned-message-links-groups.md)
- [A message that came back still links its sender to a receiver that lives again](bugs/backups/old-returned-message-links-revived-group.md)
- [The restore of another backup hid an unfinished one](bugs/backups/other-restore-hides-unfinished-one.md)
- [A restore that another had stopped advised running it again](bugs/backups/overtaken-restore-advises-rerun.md)
- [A restore that was overtaken as it ended its holds advised running it again](bugs/backups/overtaken-restore-still-advises-rerun.md)
- [A backup of a half-restored cluster passed for whole](bugs/backups/partial-backup-hides-mendable-restore.md)
- [Restoring a partial backup emptied sound groups](bugs/backups/partial-restore-empties-old-groups.md)
- [A patch refused a group's own dump](bugs/backups/patch-refuses-own-dump.md)
- [A patch brought back a discarded timer](bugs/backups/patch-revives-discarded-timer.md)
- [A patch took keys from across a migration after an import](bugs/backups/patch-skips-migration-check-after-import.md)
- [A patch took keys from across a migration that a restore had undone](bugs/backups/patch-takes-keys-of-undone-migration.md)
- [A refused restore left old code on live data](bugs/backups/refused-restore-leaves-old-code.md)
- [Finishing a restore emptied a group whose message had never run](bugs/backups/rerun-restore-empties-live-function.md)
- [A restore that was run again kept linked groups](bugs/backups/rerun-restore-keeps-linked-group.md)
- [A resend hid that an import had undone the player's write](bugs/backups/resend-hides-write-that-import-undid.md)
- [A restore stopped half way in a cluster whose upgrade was unfinished](bugs/backups/restore-before-finish-stops-half-way.md)
- [A restore made good a request that an import had undone](bugs/backups/restore-confirms-undone-request.md)
- [A restore took back a deleted group's gift](bugs/backups/restore-drops-deleted-senders-messages.md)
- [A restore in place lost what ended groups had held](bugs/backups/restore-drops-ended-groups.md)
- [An archive forgot that its group's migration was postponed](bugs/backups/restore-drops-postponed-migration.md)
- [A restore erased the messages that its own deploy had set free](bugs/backups/restore-erases-delivered-message.md)
- [With two edges out, a restore that lowered a bound ended half done](bugs/backups/restore-fails-on-bound-with-two-out.md)
- [A second restore failed over an unrelated function](bugs/backups/restore-freezes-unrelated-function.md)
- [`restore --json` used `ended` for a time and for a list](bugs/backups/restore-json-has-two-endeds.md)
- [A restore took a busy group for unlinked](bugs/backups/restore-keeps-busy-market.md)
- [A restore missed a link through a deleted group](bugs/backups/restore-keeps-linked-group.md)
- [A restore lost a message whose receiver had only refused it](bugs/backups/restore-loses-failed-message.md)
- [A restore lost a message whose receiver had come and gone](bugs/backups/restore-loses-message-to-newer-ended-group.md)
- [No group could be restored while the login service was down](bugs/backups/restore-needs-login-service.md)
- [After one delete a restore could not succeed, and its advice destroyed newer writes](bugs/backups/restore-never-ends-after-delete.md)
- [The recipe for one player failed if she had traded during the backup](bugs/backups/restore-one-player-fails-after-trade.md)
- [A restore without --overwrite replaced live groups](bugs/backups/restore-overwrites-unasked.md)
- [A restore renumbered a function's versions](bugs/backups/restore-renumbers-versions-after-upgrade.md)
- [A restore brought back a withdrawn login key](bugs/backups/restore-revives-withdrawn-login-key.md)
- [A restore ran a hook that had been withdrawn long before the backup](bugs/backups/restore-runs-long-withdrawn-hook.md)
- [A restore skipped a postponed migration](bugs/backups/restore-skips-postponed-migration.md)
- [One edge that was out stopped a restore at a lowered bound](bugs/backups/restore-stops-at-lowered-bound.md)
- [A restore put a sample in the place of a game's own first version](bugs/backups/restore-swaps-first-version-for-sample.md)
- [After a restore, a causal group that had only been read was migrated](bugs/backups/restored-empty-causal-group-migrates.md)
- [A restored message made its deleted receiver anew](bugs/backups/restored-sendor-revives-erased-group.md)
- [After a restore, a message that had run came back too](bugs/backups/restored-sendor-runs-and-comes-back.md)
- [A retry dropped a kept write that an import had brought back](bugs/backups/retry-after-import-drops-kept-write.md)
- [A message that came back made a restore empty its sender](bugs/backups/returned-message-empties-unlinked-group.md)
- [A revived group dropped a message of another cluster's export](bugs/backups/revived-group-drops-imported-message.md)
- [An import into a revived group sent an old message again](bugs/backups/revived-group-sends-exported-message-again.md)
- [A running backup cut a restore's holds short](bugs/backups/running-backup-spoils-restore.md)
- [A second restore emptied a group that the first had kept](bugs/backups/second-restore-empties-partly-kept-function.md)
- [A second restore left the first one's code running](bugs/backups/second-restore-keeps-first-ones-code.md)
- [One silent shard left a partial backup empty](bugs/backups/silent-shard-empties-backup.md)
- [Slow exports kept other groups' writes in memory](bugs/backups/slow-exports-pin-owners-memory.md)
- [A restore that another had stopped still deployed its code](bugs/backups/stopped-restore-deploys-after-the-next.md)
- [A delete that was stuck stayed so after the upgrade](bugs/backups/stuck-delete-stays-stuck.md)
- [A message that a restore had undone ran again](bugs/backups/undone-message-runs-after-restore.md)
- [A write that a restore had undone ran again](bugs/backups/undone-write-runs-after-restore.md)
- [A call that lay unread at a paused entry ran after the restore that undid it](bugs/backups/unread-call-runs-after-restore.md)
- [`import --unsure keep` had a group deleted early](bugs/backups/unsure-keep-applies-shorter-life-span.md)
- [An import ran a withdrawn hook that had been postponed at the backup](bugs/backups/unsure-keep-ignored-for-postponed-hook.md)
- [`import --unsure keep` skipped a hook that it had not named](bugs/backups/unsure-keep-skips-owed-good-hook.md)
- [`import --unsure migrate` ran a hook that it had not named](bugs/backups/unsure-migrate-runs-replaced-hook.md)
- [The upgrade migrated groups that the first release had restored](bugs/backups/upgrade-migrates-restored-groups.md)
- [A restore that had waited overwrote a later one](bugs/backups/waiting-restore-undoes-later-restore.md)

### Causal

- [A saved add was lost if it was running as its counter's old end passed](bugs/causal/add-running-at-old-end-is-lost.md)
- [An add was lost from a counter that was renewed in time](bugs/causal/add-to-renewed-counter-is-lost.md)
- [An `AddFor` was dropped, and its counter never ended](bugs/causal/addfor-lost-counter-stays.md)
- [A far site confirmed a result that wasn't stored](bugs/causal/blind-run-goes-by-map-order.md)
- [A very busy group refused a local write that was sent again](bugs/causal/busy-group-refuses-resent-local-write.md)
- [An add that was carried over counted twice](bugs/causal/carried-add-counts-twice.md)
- [A late put over many expired counters stalled its owner](bugs/causal/carried-counters-stall-owner.md)
- [A cut-off site's add to a renewed counter was lost](bugs/causal/carry-drops-hidden-own-add.md)
- [Sixty causal writes jammed an edge's link](bugs/causal/causal-burst-jams-link.md)
- [Presence traffic held strict calls in a domain that was cut off](bugs/causal/causal-calls-hold-client-in-cut-off-domain.md)
- [What a causal group still can't do](bugs/causal/causal-limits.md)
- [A causal session saw a key again after it had ended](bugs/causal/causal-session-sees-ended-key-again.md)
- [A crashed site with an absent buddy held up backups, deletes and migrations](bugs/causal/crashed-site-waits-for-absent-buddy.md)
- [A site that is cut off as it replaces a buddy takes no local writes](bugs/causal/cut-amid-new-buddies-stops-local-writes.md)
- [A site that is cut off between two streams takes no local writes](bugs/causal/cut-between-streams-stops-local-writes.md)
- [A cut-off node kept a longer bound after a deploy had lowered it](bugs/causal/cut-off-copy-keeps-longer-bound.md)
- [A cut-off node threw away its copy after two idle minutes](bugs/causal/cut-off-node-drops-idle-causal-group.md)
- [A cut-off owner closed its own site](bugs/causal/cut-off-owner-closes-its-own-site.md)
- [A cut-off site said that a saved write was not applied](bugs/causal/cut-off-site-refuses-repeat-of-saved-write.md)
- [A damaged voter stopped at a causal call](bugs/causal/damaged-voter-stops-at-causal-call.md)
- [A delete beside more than 64 repeated adds left some that it had seen](bugs/causal/delete-leaves-adds-that-ran-twice.md)
- [A deleted causal group went on taking writes](bugs/causal/deleted-causal-group-still-takes-writes.md)
- [A deposed owner refused the repeat of a saved causal write](bugs/causal/deposed-owner-refuses-applied-causal-write.md)
- [A deposed owner showed old causal state long after healing](bugs/causal/deposed-owner-shows-old-causal-state.md)
- [A discarded write ran when its client sent it again](bugs/causal/discarded-write-is-resent-and-runs.md)
- [A drained buddy never looked empty](bugs/causal/drained-buddy-never-looks-empty.md)
- [A dropped add made a second run add to a counter from its future](bugs/causal/dropped-add-antedates-next-counter.md)
- [Early writes take a group past its limit](bugs/causal/early-writes-pass-group-limit.md)
- [A far site applied a second call under a used ID](bugs/causal/far-site-applies-two-calls-under-one-id.md)
- [A full owner forgot the copies of a group that was in use](bugs/causal/full-owner-forgets-copies.md)
- [A counter that was renewed in time was lost if there was no room to retain it](bugs/causal/full-retention-loses-renewed-counter.md)
- [Held reads kept no causal site](bugs/causal/held-reads-keep-no-causal-site.md)
- [A kept write counted as saved once a deploy had made its method a read](bugs/causal/kept-write-counts-as-saved-when-read.md)
- [A key that had ended at a cut-off site showed again elsewhere](bugs/causal/key-ended-at-cut-off-site-shows-again.md)
- [A late add brought back a count that was deleted](bugs/causal/late-add-brings-back-deleted-count.md)
- [A late `AddFor` erased a saved put](bugs/causal/late-addfor-erases-saved-put.md)
- [A site's late adds stalled the owner's node](bugs/causal/late-adds-scan-all-later-counters.md)
- [A late delete took a counter twice](bugs/causal/late-delete-takes-counter-twice.md)
- [A late local answer made TypeScript keep a write that was saved](bugs/causal/late-local-answer-brings-write-back.md)
- [A counter that was prolonged in a cut lost a saved add](bugs/causal/late-renewal-drops-saved-add.md)
- [A late write was applied in part](bugs/causal/late-write-is-applied-in-part.md)
- [One late write undid saved writes to other keys](bugs/causal/late-write-undoes-writes-to-other-keys.md)
- [After a cut and a deploy, sites took minutes to agree](bugs/causal/late-writes-take-minutes-to-merge.md)
- [One cut-off entry reversed two writes of a client](bugs/causal/local-write-jumps-the-line.md)
- [A `local` write may be refused when its cut ends](bugs/causal/local-writes-that-the-owner-refuses.md)
- [A group that had outlasted a site lost its write when that was sent again](bugs/causal/long-absent-site-loses-resent-write.md)
- [A long-absent site's writes wait for an operator](bugs/causal/long-absent-sites-writes-await-operator.md)
- [A long cut outlasts the room for a counter that was renewed in time](bugs/causal/long-cut-outlasts-renewed-counter.md)
- [A site that misses an update refuses its sessions once it is cut off](bugs/causal/missed-update-strands-sessions.md)
- [One cut link held each causal call for 2 s](bugs/causal/one-cut-link-holds-causal-calls.md)
- [One ended counter had a long-absent site's puts of numbers kept](bugs/causal/one-ended-counter-keeps-all-number-puts.md)
- [Another call under a used ID was saved, and then dropped](bugs/causal/other-call-under-used-id-is-dropped.md)
- [A cut-off site refused calls after a pause of a few seconds](bugs/causal/paused-cut-off-site-refuses-calls.md)
- [A cut-off site refused slow calls after a short pause](bugs/causal/paused-site-refuses-slow-calls.md)
- [A reader went back to a value that it had seen replaced](bugs/causal/reader-goes-back-beside-a-retried-put.md)
- [A client goes back to a replaced value, with the owner in reach](bugs/causal/reader-goes-back-with-owner-in-reach.md)
- [A refused delete left sites unable to take local writes](bugs/causal/refused-delete-closes-sites.md)
- [A session wasn't told that its write had been set aside](bugs/causal/refused-write-goes-untold.md)
- [`remove` discarded saved causal writes](bugs/causal/remove-discards-saved-causal-writes.md)
- [A counter that ended amid a merge lost its saved count](bugs/causal/renewal-ends-amid-merge-loses-count.md)
- [A repeated add is taken from two counters of its key](bugs/causal/repeated-add-is-taken-from-two-counters.md)
- [A write's second run missed keys that had expired since its first](bugs/causal/rerun-misses-keys-that-expired-since.md)
- [A second run read a value that its own site had replaced](bugs/causal/rerun-reads-replaced-retained-value.md)
- [A second run saw a key from its future](bugs/causal/rerun-sees-key-from-its-future.md)
- [A resend ran a kept write after its client's later ones](bugs/causal/resend-of-set-aside-write-lands-last.md)
- [Answers repeated a round trip's updates, and jammed a site's link](bugs/causal/resent-updates-jam-sites-link.md)
- [A resent local write was overwritten by an earlier one](bugs/causal/resent-write-loses-to-earlier-write.md)
- [A site that restarted while cut off refused reads](bugs/causal/restarted-cut-off-site-refuses-reads.md)
- [A site that restarted in a cut-off domain let its first calls hang](bugs/causal/restarted-site-forwards-instead-of-waiting.md)
- [Writes waited out their timeouts at a site that had restarted while cut off](bugs/causal/restarted-site-in-cut-off-domain-hangs-calls.md)
- [Retained values had no limit in bytes](bugs/causal/retained-values-have-no-limit.md)
- [A retried add survived its own client's delete](bugs/causal/retried-add-survives-own-delete.md)
- [After a hedged delete, the site's next delete destroyed adds that it never counted](bugs/causal/retried-take-loses-saved-adds.md)
- [A second run's scan sought every retained value in its range](bugs/causal/second-runs-scan-all-retained-values.md)
- [An entry said that a group was deleted, and then answered from its copy](bugs/causal/site-answers-after-its-404.md)
- [A node behind a cut link refuses a causal group once it is cut off altogether](bugs/causal/site-behind-cut-link-refuses-when-cut-off.md)
- [A site that was cut off as it turned far took no local writes](bugs/causal/site-turning-far-stops-local-writes.md)
- [A skipped repeat dated the next counter back](bugs/causal/skipped-repeat-antedates-next-counter.md)
- [One function's stalled writes made a node refuse every causal write](bugs/causal/stalled-writes-block-all-causal-writes.md)
- [Writes that the second release left late could be merged wrongly](bugs/causal/stored-late-writes-merge-wrongly.md)
- [An entry served a strict group from a causal copy](bugs/causal/strict-group-is-served-as-causal.md)
- [Taking a counter on both sides of a cut](bugs/causal/takes-across-a-cut.md)
- [Two disks of five took a saved causal write with them](bugs/causal/two-of-five-disks-lose-saved-causal-write.md)
- [Removing two drained edges lost saved causal writes](bugs/causal/two-removes-lose-saved-causal-writes.md)
- [A write that could not be settled could land behind later ones](bugs/causal/unsettled-write-lands-last.md)
- [A causal write could build on a run that didn't count](bugs/causal/write-builds-on-a-skipped-run.md)

### Clients

- [A call-off under a method that had become a read fenced nothing](bugs/clients/call-off-under-a-read-fences-nothing.md)
- [Call-offs used up a player's rate](bugs/clients/call-offs-eat-players-rate.md)
- [TypeScript and C# let go of the site of their local writes](bugs/clients/client-drops-its-site-in-the-next-cell.md)
- [One strict call took a client from the only site that could serve its session](bugs/clients/client-leaves-site-that-holds-its-session.md)
- [A client stayed with a cut-off entry that said it was back](bugs/clients/client-stays-with-cut-off-entry-that-said-back.md)
- [The C# client took a hash for a new UUIDv7](bugs/clients/csharp-takes-hash-for-new-id.md)
- [An ended client's local write can land on top of its successor's](bugs/clients/ended-clients-local-write-lands-last.md)
- [An expired ID ended a causal write's settling](bugs/clients/expired-id-ends-settling.md)
- [A first call could read in one attempt and write in another](bugs/clients/first-call-reads-and-writes.md)
- [A burst of calls locked the first release's Go client out of a causal group](bugs/clients/first-go-client-locked-out.md)
- [The refused repeat of a client's first call landed last](bugs/clients/first-write-repeat-lands-last.md)
- [Flush and close told of one lost local write, and hid the others](bugs/clients/flush-hides-lost-local-writes.md)
- [TypeScript's flush never tried a sound standby](bugs/clients/flush-ignores-standby.md)
- [After a flush, no site served a player at a cut-off edge](bugs/clients/flush-leaves-session-that-no-site-serves.md)
- [A flush missed a change of address, in TypeScript and C#](bugs/clients/flush-misses-change-of-address.md)
- [An entry that had been frozen set its callers' clocks back](bugs/clients/frozen-entry-sets-callers-clock-back.md)
- [With 1,024 local writes kept, the clients refused reads too](bugs/clients/full-client-refuses-reads.md)
- [A given-up causal write ran as a read, and its first run landed last](bugs/clients/given-up-write-turned-read-lands-last.md)
- [The Go client's clock fell behind while its machine slept](bugs/clients/go-clock-stops-in-sleep.md)
- [Go's Flush hung if the Client closed while it waited](bugs/clients/go-flush-hangs-after-close.md)
- [A Go client on plain HTTP never renewed its token in time](bugs/clients/go-http-client-lets-token-expire.md)
- [The Go client applied a write with another call's argument](bugs/clients/go-http-write-takes-next-calls-argument.md)
- [The Go client dropped sound sockets on a slow link](bugs/clients/go-uploads-fail-on-slow-link.md)
- [A write in doubt ran after its session was lost](bugs/clients/hedged-write-runs-after-session-lost.md)
- [An idle client forgot which IDs it had to stop](bugs/clients/idle-client-forgets-its-stops.md)
- [A newer token hid that a session named an undone write](bugs/clients/joined-session-hides-undone-write.md)
- [A delayed write could still land last, after many failures or in a causal group](bugs/clients/late-write-passes-after-64-failures.md)
- [A delayed write can pass a local write at that write's own site](bugs/clients/late-write-passes-local-write-at-its-site.md)
- [A delayed write could land on top of a local write that followed its repeat](bugs/clients/late-write-passes-local-write.md)
- [Long IDs among its stops barred a client from a group](bugs/clients/long-stops-wedge-http-client.md)
- [One lost session failed every call in flight](bugs/clients/lost-session-fails-many-calls.md)
- [A session from before a restore made a client forget its own writes](bugs/clients/old-session-replaces-newer.md)
- [One lost write failed every repeat after it](bugs/clients/one-loss-fails-every-repeat.md)
- [One loss failed two calls, in TypeScript and C#](bugs/clients/one-loss-fails-many-calls.md)
- [Calls that overlap as a cut begins leave a session that no entry serves](bugs/clients/overlapping-calls-split-a-session.md)
- [After the phone's date was set, a hedged write failed as bad_request](bugs/clients/phone-clock-step-fails-hedged-write.md)
- [A read before its repeats stranded a player's writes at a cut-off site](bugs/clients/read-before-repeats-strands-them.md)
- [Over plain HTTP, a redial kept a call from its third entry](bugs/clients/redial-keeps-call-from-third-entry.md)
- [A local write that was refused when sent again replaced the next one](bugs/clients/refused-local-write-lands-after-next.md)
- [One refusal under an app's own ID stopped its writes beside an outage](bugs/clients/refused-own-id-blocks-later-writes.md)
- [A repeat that failed as unknown was never settled](bugs/clients/refused-repeat-lands-after-next.md)
- [A refused repeat left an earlier client's strict write free to land](bugs/clients/refused-strict-repeat-fences-nothing.md)
- [Retries of refused watches used up a player's calls](bugs/clients/refused-watches-use-up-players-calls.md)
- [A purchase that its function had refused ran before the next write](bugs/clients/refused-write-runs-before-next.md)
- [A repeat was never sent once the one before had failed](bugs/clients/repeat-hangs-behind-refused-repeat.md)
- [Writes that another client repeated lacked what was seen between them](bugs/clients/repeated-writes-lack-what-was-seen.md)
- [A move or a minted name failed if its token ended just after a login](bugs/clients/request-fails-just-after-login.md)
- [A request ID could arrive as another](bugs/clients/request-id-changes-on-the-way.md)
- [After a reconnection, sending 300 local writes again never ended](bugs/clients/resending-local-writes-never-ends.md)
- [An app that restarts amid its repeats can't finish them beyond the cut](bugs/clients/rest-of-repeats-waits-for-site.md)
- [A Go client retried at an entry that its pool knew to be out](bugs/clients/retry-ignores-a-pools-notice.md)
- [TypeScript's watches froze on a second dead socket](bugs/clients/second-dead-socket-is-excused.md)
- [After a second restart, a player could not take its writes from a cut-off site](bugs/clients/second-restart-strands-repeats.md)
- [Game servers turned each other's writes back long after an outage](bugs/clients/servers-stop-each-other-after-outage.md)
- [A session that was stored after a flush could fit no site](bugs/clients/stored-session-fits-no-site.md)
- [Added sessions piled up until the TypeScript client could not call the group](bugs/clients/typescript-added-sessions-wedge-group.md)
- [The TypeScript client went back in time after a refusal](bugs/clients/typescript-goes-back-after-refusal.md)
- [Large messages, or many, hid a change of address](bugs/clients/typescript-large-watch-misses-address-change.md)
- [The TypeScript client never completed a call that took a second to carry](bugs/clients/typescript-long-call-never-completes.md)
- [A number past 2^53 arrived as a bigint of another value](bugs/clients/typescript-number-arrives-as-other-bigint.md)
- [The TypeScript client sent null as {}](bugs/clients/typescript-sends-null-as-object.md)
- [The TypeScript client threw at a result with a repeated key](bugs/clients/typescript-throws-at-repeated-key.md)
- [A TypeScript watch froze when its link slowed](bugs/clients/typescript-watch-freezes-when-link-slows.md)
- [Writes that close reported came without their session](bugs/clients/unsaved-writes-lose-their-session.md)
- [A slow upload never ended behind a proxy that holds messages](bugs/clients/upload-never-ends-behind-proxy.md)
- [A watch kept the news of a lost write from the client's calls](bugs/clients/watch-keeps-a-loss-to-itself.md)
- [A watch with a stored session never tried the entry that serves it](bugs/clients/watch-never-tries-site-of-its-session.md)
- [After an app woke, moves and minted names failed as unauthenticated](bugs/clients/woken-app-fails-unauthenticated.md)
- [A node never used a seed that it hadn't met](bugs/clients/working-seed-is-never-used.md)
- [A write that may have run ended as `unauthenticated`](bugs/clients/write-in-doubt-ends-unauthenticated.md)
- [A write that had got session_lost ran all the same](bugs/clients/write-runs-after-session-lost.md)

### Connections

- [A socket that never paused needed no token](bugs/connections/busy-socket-has-no-deadline.md)
- [Sockets that had hung up kept players out](bugs/connections/closed-sockets-keep-players-out.md)
- [A Go client on plain HTTP found dead connections only by timeouts](bugs/connections/dead-plain-connections.md)
- [Some errors were plain text](bugs/connections/errors-that-are-not-problems.md)
- [A handshake's answer raced the opening of its socket](bugs/connections/handshake-answer-races-detach.md)
- [Some HTTP errors were plain text](bugs/connections/http-errors-in-plain-text.md)
- [One player's idle connections kept all others out](bugs/connections/idle-connections-keep-players-out.md)
- [After a lost packet, the generator dated replies too early](bugs/connections/lost-packet-dates-replies-early.md)
- [A page couldn't send Tagalong-Bulk](bugs/connections/page-cannot-send-bulk.md)
- [Reconnections used up a kept write's receipts](bugs/connections/reconnections-use-up-receipts.md)
- [A removed token's sockets kept their places](bugs/connections/removed-token-keeps-its-sockets.md)
- [A socket forgot a renewal that it could not check](bugs/connections/renewed-socket-gets-401.md)
- [Silent connections kept peers out](bugs/connections/silent-connections-keep-peers-out.md)
- [Over a slow tunnel, commands took their node for silent](bugs/connections/slow-link-is-taken-for-silent-node.md)
- [A large message in fragments still had only 30 s](bugs/connections/socket-cuts-slow-fragmented-upload.md)
- [A WebSocket was closed while it sent a large argument](bugs/connections/socket-cuts-slow-upload.md)
- [A stalled game server got everyone's large results refused](bugs/connections/stalled-backend-blocks-large-answers.md)
- [Four players' stalled bodies got every call refused](bugs/connections/stalled-bodies-block-all-calls.md)
- [Stalled hellos from many hosts kept peers out](bugs/connections/stalled-hellos-keep-peers-out.md)
- [One player's stalled requests took all of a node's connections](bugs/connections/stalled-requests-keep-their-places.md)
- [Strangers' unread answers got players' large ones refused](bugs/connections/strangers-block-large-answers.md)
- [An unread answer closed a socket at its next upload](bugs/connections/unread-answer-ends-upload.md)
- [A connection that a proxy had wedged was kept for good](bugs/connections/wedged-connection-is-kept.md)

### Deploys

- [A barred node with an empty or old disk showed as silent](bugs/deploys/barred-empty-node-shows-as-silent.md)
- [A group that only a cut-off site had read missed a hook that was then dropped](bugs/deploys/call-at-cut-off-site-owes-no-migration.md)
- [A deploy claimed to have closed a method that cut-off edges still served](bugs/deploys/closed-method-stays-open-in-cut.md)
- [A cut-off site refused a group that had been idle through four deploys](bugs/deploys/cut-off-site-drops-old-code.md)
- [A cut-off site that lacked a deploy's module refused its calls](bugs/deploys/cut-off-site-lacks-new-module.md)
- [After a deploy, a cut-off site refused even reads](bugs/deploys/cut-off-site-refuses-all-after-deploy.md)
- [A cut-off site went back to retired code, whose writes nothing migrated](bugs/deploys/cut-off-site-writes-with-retired-code.md)
- [A deploy while a far site was out held writes with old IDs](bugs/deploys/deploy-beside-absent-site-holds-old-ids.md)
- [A deploy that renamed a counter lost acknowledged adds](bugs/deploys/deploy-loses-causal-adds.md)
- [A deploy didn't retry the failures of a dead owner's idle groups](bugs/deploys/deploy-retries-nothing-of-dead-owner.md)
- [A deposed owner refused calls for a migration that had since succeeded](bugs/deploys/deposed-owner-gives-migration-error.md)
- [A rollback that had worked exited 1](bugs/deploys/done-rollback-exits-1.md)
- [One call hung a node that lacked the module of a postponed migration](bugs/deploys/dropped-migration-hangs-new-owner.md)
- [After a deploy, a repeat replaced an early answer](bugs/deploys/early-answer-across-deploy.md)
- [After a failed migration, a client's old write landed last](bugs/deploys/failed-migration-lets-old-write-land-last.md)
- [A postponed migration that failed was forgotten](bugs/deploys/failed-postponed-migration-is-skipped.md)
- [A feed kept an overdue group alive for as long as it was written](bugs/deploys/feed-puts-off-life-span.md)
- [`upgrade finish` exited 0 at an old node that was cut off](bugs/deploys/finish-at-old-node-exits-0.md)
- [`upgrade finish` barred a node that answered, and didn't name it](bugs/deploys/finish-bars-node-that-answers.md)
- [A node that couldn't load a function kept its groups](bugs/deploys/full-disk-strands-groups-after-deploy.md)
- [An import ran the bad hook whose damage it was to repair](bugs/deploys/import-reruns-withdrawn-hook.md)
- [An import skips a dropped hook if its release was shipped twice](bugs/deploys/import-skips-hook-after-roll-forward.md)
- [A deploy's first attempt undid a later rollback](bugs/deploys/late-deploy-undoes-rollback.md)
- [A late report of a read ran a withdrawn hook](bugs/deploys/late-report-runs-withdrawn-hook.md)
- [A rollback that had been given up undid a later deploy](bugs/deploys/late-rollback-undoes-later-deploy.md)
- [A site's late write brings back a failing hook that was dropped](bugs/deploys/late-write-revives-failing-hook.md)
- [A site's late write, or its read, ran a hook under which nobody had called](bugs/deploys/late-write-runs-withdrawn-hook.md)
- [A change of level is refused while one first seat is out (open)](bugs/deploys/level-change-waits-for-every-first-seat.md)
- [After a day without the root, every node refused all calls](bugs/deploys/long-outage-of-root-stops-all-calls.md)
- [With two edges out, every deploy of a lower bound failed](bugs/deploys/lower-bound-needs-second-try.md)
- [A lower bound was deployed while a cut-off owner's copies kept the old one](bugs/deploys/lowered-bound-misses-cut-off-owner.md)
- [Edges that were cut off from the regionals kept a bound that had been lowered](bugs/deploys/lowered-bound-misses-edges-in-a-cut.md)
- [A lower bound was deployed as a cut ended for all but one copy](bugs/deploys/lowered-bound-misses-last-of-a-cut.md)
- [A migration committed twice](bugs/deploys/migration-commits-twice.md)
- [With two edges out, a deploy that narrowed access exited 1](bugs/deploys/narrowing-deploy-fails-beside-outage.md)
- [A new owner read old keys with the new code](bugs/deploys/new-owner-reads-old-keys-with-new-code.md)
- [The next deploy's hook replaced a postponed migration](bugs/deploys/next-hook-replaces-postponed-migration.md)
- [No node could join after many deploys](bugs/deploys/no-node-can-join-after-many-deploys.md)
- [Every node compiled and kept every version that had ever been deployed](bugs/deploys/nodes-load-every-old-version.md)
- [The date of an earlier life span deleted a group just after a write](bugs/deploys/old-life-span-date-deletes-restored-group.md)
- [While a migration is postponed, a renamed method has no name that works](bugs/deploys/postponed-migration-stops-renamed-method.md)
- [After a deploy shortened a life span, a read had the group deleted](bugs/deploys/reads-apply-shorter-life-span.md)
- [A refused deploy left its lower bound in force](bugs/deploys/refused-deploy-lowers-bound.md)
- [`remove` threw away the writes that `failed` listed as kept](bugs/deploys/remove-loses-writes-kept-for-migration.md)
- [The repeat of an applied write was refused after a deploy](bugs/deploys/repeat-refused-after-deploy.md)
- [A restore put idle groups under a shorter life span](bugs/deploys/restore-applies-shorter-life-span.md)
- [A restore had a group deleted whose life span had never begun](bugs/deploys/restore-gives-life-span-to-lasting-group.md)
- [A restored group ran the migration that the restore had undone](bugs/deploys/restored-group-runs-undone-migration.md)
- [A rollback that was undone made a group skip its postponed migration](bugs/deploys/roll-forward-skips-postponed-migration.md)
- [A rollback shipped the wrong code](bugs/deploys/rollback-at-lagging-node-ships-wrong-code.md)
- [A migration ran after its deploy had been rolled back](bugs/deploys/rolled-back-migration-still-runs.md)
- [A shared watch showed a barred player a write from after the deploy](bugs/deploys/shared-watch-skips-new-access-rule.md)
- [After a deploy shortened a life span, a move or an expiry had the group deleted](bugs/deploys/shorter-life-span-ends-unwritten-group.md)
- [Before an upgrade was finished, a site's write owed no hook](bugs/deploys/site-write-owes-no-hook-before-finish.md)
- [A group that always had a message on its way never ended](bugs/deploys/ticking-sender-never-ends.md)
- [`--unsure keep` skipped a migration that can't have run](bugs/deploys/unsure-keep-skips-later-migration.md)
- [After `import --unsure migrate`, an uncalled group runs a hook that was withdrawn](bugs/deploys/unsure-migrate-runs-later-withdrawn-hook.md)
- [Clean stops far apart, or by the second release, stopped a group beside an outage](bugs/deploys/upgrade-beside-outage-stops-groups.md)
- [A deploy that had waited out a bound replaced a later hotfix](bugs/deploys/waiting-deploy-undoes-later-deploy.md)
- [A waiting deploy of a module replaced a later hotfix](bugs/deploys/waiting-module-deploy-undoes-hotfix.md)
- [A minted group that was only watched never ended](bugs/deploys/watched-minted-group-never-ends.md)
- [A dead site made a withdrawn hook run on a group that nobody had called](bugs/deploys/withdrawn-hook-runs-on-idle-group.md)

### Disks

- [One bad block, found during a change of disks, lost every group on both disks](bugs/disks/bad-block-amid-repair-loses-all-groups.md)
- [A bad block among a node's own records cost its whole disk](bugs/disks/bad-block-in-records-costs-disk.md)
- [A clean restart stopped a group that had got a new voter meanwhile](bugs/disks/clean-restart-awaits-new-voter.md)
- [Two clean stops beside an outage stopped a group](bugs/disks/clean-stops-together-stop-group.md)
- [A folder that was moved by copying stopped its groups beside an outage](bugs/disks/copied-folder-beside-outage-stops-group.md)
- [After a step of the date, a mere kill stopped groups beside an outage](bugs/disks/date-step-and-kill-stop-groups.md)
- [A step of the date close to a kill still stops groups](bugs/disks/date-step-beside-kill-stops-groups.md)
- [A dead edge made a later clean restart stop the root](bugs/disks/dead-stranger-spoils-restarts.md)
- [An emptied replica was copied again only after a write](bugs/disks/emptied-replica-waits-for-a-write.md)
- [A node panicked when its disk failed as Pebble changed manifests](bugs/disks/failed-folder-sync-panics.md)
- [Damage from before the upgrade from the first release goes unseen](bugs/disks/first-releases-damage-goes-unseen.md)
- [After going back to the fourth release, a trusted disk's sound log was taken for torn](bugs/disks/going-back-tears-trusted-log.md)
- [A group is lost with most of its next voters, once one of them owns it](bugs/disks/handed-over-move-loses-group.md)
- [`status --wait` passed before a restarted node had read its replicas](bugs/disks/healthy-before-replicas-are-checked.md)
- [`status` blamed the network for a hung disk](bugs/disks/hung-disk-is-blamed-on-network.md)
- [A call outlasted its timeout behind a prefetch that hung](bugs/disks/hung-prefetch-ignores-timeouts.md)
- [Idle replicas could rot one after another](bugs/disks/idle-replicas-rot-unseen.md)
- [A kill amid hundreds of takeovers stopped groups beside an outage](bugs/disks/kill-amid-many-takeovers-stops-groups.md)
- [A kill amid takeovers stopped every group that was shared with the absent node](bugs/disks/kill-amid-takeovers-stops-groups.md)
- [A kill during a node's first sync counted as a crash of its machine](bugs/disks/kill-during-start-loses-excuse.md)
- [A machine that is put back with its memory can lose a write](bugs/disks/machine-put-back-with-its-memory.md)
- [A clean stop beside an outage stops a group, if the third voter is slow](bugs/disks/missed-roll-call-stops-group.md)
- [Volumes that go back together can lose a write](bugs/disks/most-volumes-go-back-unseen.md)
- [A move just after two boots needed the directory](bugs/disks/move-after-boots-needs-directory.md)
- [A move stopped a group whose voter had restarted beside an outage](bugs/disks/move-after-restart-stops-group.md)
- [A group was lost with the two edges that it was moving to](bugs/disks/move-to-dying-edges-loses-group.md)
- [An old folder went on with a sealed stream, and lost local writes](bugs/disks/old-folder-at-its-own-path-resumes-sealed-stream.md)
- [Two volumes that were put back excused the third voter](bugs/disks/old-volumes-outvote-absent-voter.md)
- [After a peer's restart, an edge vouched once for each old message](bugs/disks/peers-restart-floods-edge-with-vouches.md)
- [Folders that went back to before an upgrade's end were served](bugs/disks/pre-upgrade-folders-go-back-unseen.md)
- [A node renewed its promises on a disk that it had just condemned](bugs/disks/promises-renewed-on-a-condemned-disk.md)
- [One node's start removed the watermarks of folders that were yet to be put back](bugs/disks/pruned-watermarks-hide-put-back.md)
- [Amid an upgrade, `remove --dead` passed over the nodes that couldn't count](bugs/disks/remove-dead-passes-over-old-release.md)
- [A restarted node awaits a new voter that it has not heard from since its last boot](bugs/disks/restart-awaits-voter-never-heard.md)
- [A restarted node awaited an absent voter that it had never met](bugs/disks/restart-awaits-voter-never-met.md)
- [A restarted edge gave a new group a dead voter, and the group never answered](bugs/disks/restarted-edge-bears-group-beside-dead-one.md)
- [A box that was killed at the wrong moment ran on its retired disk](bugs/disks/retired-disk-runs-after-a-kill.md)
- [A rollout stopped at an edge that had restarted just before its outage](bugs/disks/returned-peer-passes-for-restarting.md)
- [An edge that returns after a loss was accepted makes the others give up their disks](bugs/disks/returning-edge-undoes-accepted-loss.md)
- [A group whose move could still be taken back was named as lost](bugs/disks/revocable-move-taken-for-lost.md)
- [A group with the same fault on every voter can't be mended or deleted](bugs/disks/shared-fault-blocks-delete.md)
- [Containers that shared /dev/shm removed each other's watermarks](bugs/disks/shared-shm-loses-watermarks.md)
- [A slow half of the clocks still took the date back after some restarts](bugs/disks/slow-half-wins-after-restarts.md)
- [A dropped voter's campaigns stop a group whose new voters are all up](bugs/disks/stale-candidate-blocks-booted-voters.md)
- [A machine's stale watermark passed an old copy for whole, and a saved write was lost](bugs/disks/stale-watermark-passes-old-copy.md)
- [A first-release store with a torn manifest was set aside](bugs/disks/torn-manifest-of-first-release.md)
- [A trusted disk voted though the last record of its log was damaged](bugs/disks/trusted-disk-votes-with-damaged-log.md)
- [A trusted disk voted though the end of its log read as zeros](bugs/disks/trusted-disk-votes-with-zeroed-log-end.md)
- [The simulator took two disks from a group of three](bugs/disks/two-bad-disks-were-a-majority.md)
- [Two copied folders lost a group that was born after the copies](bugs/disks/two-old-folders-lose-newborn.md)
- [Two old volumes lost an acknowledged write](bugs/disks/two-old-volumes-lose-write.md)
- [`up` and `dev` hung on a folder that was put back](bugs/disks/up-hangs-on-restored-folder.md)
- [An owner that had booted wrote a joint config which it could not send](bugs/disks/wary-owner-silences-itself.md)
- [One wrong checksum at an owner reached every replica](bugs/disks/wrong-checksum-reaches-every-replica.md)

### Examples

- [The recipe to erase a player missed some groups](bugs/examples/erase-recipe-misses-groups.md)
- [The example's trade stripped items](bugs/examples/example-trade-strips-items.md)
- [The mailbox let a player create groups without limit](bugs/examples/mailbox-passes-limit-on-new-groups.md)
- [One player's name broke the query for owners](bugs/examples/one-player-name-breaks-owners-query.md)
- [One empty position blinded a whole tile](bugs/examples/one-position-blinds-a-tile.md)
- [Any player could set a team's score](bugs/examples/player-sets-any-team-score.md)
- [Undoing a deploy erased purchases](bugs/examples/put-back-erases-paid-purchases.md)
- [Undoing a deploy erased an operator's patch](bugs/examples/put-back-erases-patched-items.md)
- [`put-back.js` couldn't mend a player named `..`](bugs/examples/put-back-never-mends-dot-names.md)
- [The shop never asked the store again](bugs/examples/shop-never-asks-again.md)
- [A trade with an erased player kept the other's stake](bugs/examples/trade-with-erased-player-keeps-stake.md)
- [The warehouse's test raced a feed's copy](bugs/examples/warehouse-test-races-a-copy.md)

### Functions

- [A disk could change a block of a loaded module unnoticed](bugs/functions/changed-block-of-loaded-module.md)
- [A crash showed the player a line of the log](bugs/functions/crash-shows-player-a-log-line.md)
- [Decoded values kept each other alive](bugs/functions/decoded-json-is-not-freed.md)
- [Decoding an empty map could crash a Go function](bugs/functions/empty-map-misleads-collector.md)
- [A restarted node's first two modules raced inside the engine](bugs/functions/first-engines-race.md)
- [A goroutine encoded a struct as `{}`](bugs/functions/goroutine-encodes-struct-as-empty.md)
- [One goroutine got another's JSON](bugs/functions/goroutines-get-each-others-json.md)
- [A write within all limits passed the limit of a frame](bugs/functions/index-changes-pass-frame-limit.md)
- [One `json_encode` froze a node, and no limit ended its call](bugs/functions/json-shape-freezes-node.md)
- [A large board never got its index](bugs/functions/large-board-never-gets-its-index.md)
- [A layer's addresses could overflow at a restart](bugs/functions/layer-addresses-overflow.md)
- [A key of exactly 1 MiB failed every scan that reached it](bugs/functions/longest-key-breaks-scans.md)
- [`MarshalJSON` ran twice, though nothing had failed](bugs/functions/marshaljson-runs-twice-without-error.md)
- [With huge pages, a call read another call's memory](bugs/functions/memory-leaks-between-calls-on-huge-pages.md)
- [The compiler gave wrong results for nine forms of code](bugs/functions/miscompiled-code.md)
- [On a small edge some functions were never opened again](bugs/functions/module-starves-at-load-gate.md)
- [`Near` placed a value by another field than its `lat`](bugs/functions/near-reads-another-field.md)
- [A Go function built with this release can crash on a node of the fourth](bugs/functions/new-sdk-crashes-on-old-node.md)
- [An older Go folder still swapped saves](bugs/functions/old-go-folder-still-swaps-saves.md)
- [Goroutines of older modules still took each other's answers](bugs/functions/old-go-subfolder-is-not-mended.md)
- [The parts of one decoded text were freed together](bugs/functions/parts-of-one-json-text-are-freed-together.md)
- [A Go function ran out of fuel once it was built again](bugs/functions/rebuilt-go-module-runs-out-of-fuel.md)
- [Go's `select` chose alike in every call](bugs/functions/select-chooses-alike.md)
- [Recursion with wide frames ran far past the stack's limit](bugs/functions/wide-frames-pass-stack-limit.md)

### Membership

- [Held reads used up a player's new groups](bugs/membership/calls-in-flight-block-players-births.md)
- [After a clean removal beside an outage, `status` said that a group was under strength](bugs/membership/clean-remove-beside-outage-leaves-under-strength.md)
- [Two clean removals beside one outage refuse a name's first call](bugs/membership/clean-removes-block-unused-name.md)
- [Two clean removals beside one outage made lists and backups partial](bugs/membership/clean-removes-spoil-lists-beside-one-outage.md)
- [A deleted group passed for one that is lost, and failed a drain](bugs/membership/deleted-group-passes-for-lost.md)
- [The root stayed in one metro after a regional's reboot](bugs/membership/directory-stays-in-one-metro.md)
- [A drain through a node that was behind said that it was done](bugs/membership/drain-at-lagging-node-says-done.md)
- [A drain ended while causal groups still awaited the node as a site](bugs/membership/drain-leaves-causal-streams-open.md)
- [Removing two drained nodes ended groups whose first call had timed out](bugs/membership/drain-overlooks-unborn-groups.md)
- [A drain didn't end while players used names that were minted before it](bugs/membership/drain-waits-for-spare-names.md)
- [An edge that was removed in good order counted as a lost disk](bugs/membership/drained-edge-counts-as-lost-disk.md)
- [A dump of an unused minted name created its group](bugs/membership/dump-creates-minted-group.md)
- [A damaged seat of an idle group with a minted name was never copied again](bugs/membership/emptied-birth-seat-stays-empty.md)
- [A copy of the founder's folder served as the root](bugs/membership/founders-first-copy-answers-404.md)
- [A group that was lost amid a move held up `status --wait` and drains](bugs/membership/group-lost-amid-move-blocks-status-and-drain.md)
- [A very late birth left an empty seat behind](bugs/membership/late-birth-leaves-empty-seat.md)
- [A list is partial while most of some first seats are out](bugs/membership/list-partial-beside-most-first-seats.md)
- [A living group stayed listed as lost](bugs/membership/living-group-stays-listed-as-lost.md)
- [One lost group held up every rolling restart, and its last voter's removal](bugs/membership/lost-group-blocks-status-wait-and-remove.md)
- [A machine crash beside an outage stops a group of three](bugs/membership/machine-crash-beside-outage-stops-births.md)
- [A majority stayed in one domain](bugs/membership/majority-stays-in-one-domain.md)
- [A minted group stopped when a small metro's edges were cut off](bugs/membership/minted-group-stops-when-edges-are-cut-off.md)
- [One lost disk made a minted name begin a second group](bugs/membership/minted-name-begins-two-groups.md)
- [A drain never ended if a group was just moving to its node](bugs/membership/move-lands-on-draining-node.md)
- [A regional with a new address never found one that was started empty](bugs/membership/moved-cluster-never-finds-empty-regional.md)
- [A newborn minted group began again, empty](bugs/membership/newborn-minted-group-begins-again.md)
- [A crash that is long over stops an unused name while two of its nodes are out](bugs/membership/old-crash-blocks-minted-names.md)
- [An old disk voted once its witness had been removed](bugs/membership/old-disk-votes-after-witness-removed.md)
- [A player created groups past its allowance](bugs/membership/player-births-go-uncharged.md)
- [A player could mint a name that it couldn't call](bugs/membership/player-mints-name-it-cannot-call.md)
- [A drain and a clean stop each had a data race](bugs/membership/races-in-a-drain-and-a-stop.md)
- [`remove --dead` retired living nodes that only its entry couldn't reach](bugs/membership/remove-dead-retires-living-nodes.md)
- [`remove --dead` didn't say that births would stop](bugs/membership/remove-dead-stops-births-unsaid.md)
- [A third removal waits for a node that is out](bugs/membership/remove-waits-for-dead-edge.md)
- [A removed node was awaited for good](bugs/membership/removed-node-is-awaited-for-good.md)
- [`status` counted removed nodes](bugs/membership/removed-nodes-count-in-status.md)
- [A repair of domains never ended](bugs/membership/repair-finds-no-layout-for-regional-owner.md)
- [Repair missed groups whose first call had timed out](bugs/membership/repair-misses-unborn-groups.md)
- [After a finished repair, the loss of one domain blocked unused minted names](bugs/membership/repaired-disk-and-domain-block-minted-names.md)
- [After a finished repair, one outage blocked unused minted names](bugs/membership/repaired-disk-blocks-minted-names.md)
- [A box that was replaced beside an outage left `status` under strength](bugs/membership/replaced-box-beside-outage-leaves-under-strength.md)
- [A replaced box that booted took its name back](bugs/membership/replaced-box-takes-name-back.md)
- [The gate of a rolling restart passed while the restarted node's groups were stopped](bugs/membership/restart-gate-passes-stopped-groups.md)
- [A second drain never ended](bugs/membership/second-drain-never-ends.md)
- [A second call to an unborn shard deposed its first owner](bugs/membership/shard-birth-deposes-its-owner.md)
- [Shards were born on two dead regionals, and were lost when those were removed](bugs/membership/shard-born-on-dead-regionals.md)
- [An edge that had missed two removals ended directory shards](bugs/membership/shard-born-on-removed-regionals.md)
- [Two removals at once stopped all births](bugs/membership/two-drains-stop-births.md)
- [Two removals ended groups whose first call had timed out](bugs/membership/two-removes-kill-unborn-groups.md)
- [`drain --undo` of two regionals that had yet to start destroyed shards](bugs/membership/undo-before-start-kills-shards.md)

### Memory

- [Callers were charged for lengths, and held capacities](bugs/memory/callers-are-not-charged-for-rounding.md)
- [Each damaged store stayed in memory](bugs/memory/damaged-stores-stay-in-memory.md)
- [Deploys while a site was down took edges past their memory](bugs/memory/deploys-beside-absent-site-pass-memory.md)
- [One page of a feed took a regional past its memory](bugs/memory/feed-page-passes-memory-budget.md)
- [On a full tmpfs a read crashed its node](bugs/memory/full-tmpfs-crashes-node.md)
- [Held reads kept their heads uncounted](bugs/memory/held-reads-keep-uncounted-heads.md)
- [Checks of tokens outlived their connections](bugs/memory/hung-up-token-checks-pass-memory.md)
- [Idle HTTPS connections took a node past its memory](bugs/memory/idle-https-connections-pass-memory-budget.md)
- [Large answers from many owners took their entry past its memory](bugs/memory/large-answers-from-many-owners-pass-memory.md)
- [Writes with large results took a node past its memory](bugs/memory/large-write-results-pass-memory-budget.md)
- [A compiler that runs alone may pass its node's budget (open)](bugs/memory/lone-compiler-passes-memory-budget.md)
- [A write that replaces megabytes of keys takes a small node past its memory](bugs/memory/long-expiring-keys-pass-memory.md)
- [Eight Go functions took a 128 MiB edge past its memory](bugs/memory/many-modules-pass-small-edges-memory.md)
- [A module within all limits took a node past its memory](bugs/memory/odd-module-passes-memory-budget.md)
- [Every node kept the methods of each old version in memory](bugs/memory/old-manifests-stay-in-memory.md)
- [One player took a node's memory](bugs/memory/one-player-fills-a-node.md)
- [Functions with large tables took an edge past its memory, unseen](bugs/memory/open-modules-hide-from-memory-budget.md)
- [Strangers at the peers' port could have TLS gather large messages](bugs/memory/peer-handshakes-gather-large-messages.md)
- [Unfinished heads took a node past its memory](bugs/memory/request-heads-pass-memory-budget.md)
- [Many writes with large results took a small node past its memory](bugs/memory/retried-large-writes-pass-memory.md)
- [An edge of 128 MiB stayed over its budget under an ordinary load](bugs/memory/small-edge-stays-over-budget.md)
- [Large calls over WebSockets took a node past its memory](bugs/memory/socket-uploads-pass-memory-budget.md)
- [Timers with large arguments that fell due together took a node past its memory](bugs/memory/timers-due-together-pass-memory.md)
- [Answers to TLS key updates queued without bound](bugs/memory/tls-key-updates-queue-without-bound.md)
- [Unfinished TLS handshakes took a node past its memory](bugs/memory/unfinished-tls-handshakes-pass-memory.md)
- [A watch kept the request ID that it ignored](bugs/memory/watch-keeps-its-ignored-id.md)

### Messages

- [A reader that is away for long misses changes](bugs/messages/absent-reader-misses-changes.md)
- [A request that was answered with 101 never ended](bugs/messages/answer-101-hangs-requests-for-good.md)
- [A ring of groups whose messages multiply jams](bugs/messages/breeding-ring-jams.md)
- [A message that had only failed got its receiver emptied](bugs/messages/failed-message-gets-group-emptied.md)
- [Failed messages filled a causal group](bugs/messages/failed-messages-fill-causal-group.md)
- [A broadcast that failed held up its sender's other messages](bugs/messages/failing-broadcast-holds-up-other-messages.md)
- [A feed's backlog kept one turn from ever ending](bugs/messages/feed-backlog-hangs-small-edge.md)
- [A feed's repeated batches filled slow links, and calls failed](bugs/messages/feed-batches-jam-link-and-fail-calls.md)
- [A feed missed the writes of an owner that had not heard of it](bugs/messages/feed-misses-writes-of-cut-off-owner.md)
- [A delete while the feed was off never reached its readers](bugs/messages/feed-never-marks-unfed-delete.md)
- [A feed's shard with no quorum filled up, and wedged its regional](bugs/messages/feed-shard-fills-without-quorum.md)
- [The first release's receipt of a dropped message got its group emptied](bugs/messages/first-releases-receipt-gets-group-emptied.md)
- [Two groups that were full of messages for each other never drained](bugs/messages/full-outboxes-block-each-other.md)
- [Deleting a causal group dropped a saved message](bugs/messages/group-delete-drops-saved-messages.md)
- [A `SendOr` that was sent under a long hold didn't come back](bugs/messages/held-sendor-outwaits-its-receiver.md)
- [Large requests to hung endpoints held up those to a sound one](bugs/messages/hung-endpoint-holds-up-the-others.md)
- [Hung endpoints used up the regionals' open files](bugs/messages/hung-endpoints-stop-regionals.md)
- [Two groups' mended messages kept each other from running](bugs/messages/jammed-pair-stays-jammed-after-rollback.md)
- [One large change kept its shard out of a busy feed](bugs/messages/large-change-starves-feed-shard.md)
- [A late write made a migration send its message again](bugs/messages/late-write-repeats-migration-message.md)
- [After a postponed migration, a mended message wasn't retried](bugs/messages/mended-message-is-passed-after-postponed-migration.md)
- [A message was passed after one failure](bugs/messages/message-passed-after-one-failure.md)
- [A message that had run was kept as failed once its receiver was deleted](bugs/messages/message-that-ran-is-listed-as-failed.md)
- [A move amid a broadcast left its player in debt for groups that existed](bugs/messages/move-amid-broadcast-leaves-debt.md)
- [A new message ran before older ones that a deploy had mended](bugs/messages/new-message-passes-mended-ones.md)
- [An earlier release's sender was emptied for a message that was discarded](bugs/messages/old-discarded-message-gets-sender-emptied.md)
- [An earlier release's count of a failed message got its group emptied](bugs/messages/old-failed-count-gets-group-emptied.md)
- [A group's old owner sent a finished request again](bugs/messages/old-owner-repeats-request-out-of-order.md)
- [A function that an old regional had deployed never got its feed](bugs/messages/old-regional-drops-feed.md)
- [A group's messages to itself kept it over its limit](bugs/messages/own-messages-outrun-receivers.md)
- [A regional that woke sent requests that a restore had undone](bugs/messages/paused-regional-sends-undone-request.md)
- [A new request passed those that had waited for their endpoint](bugs/messages/request-passes-mended-ones.md)
- [Responses took a group far past its limit, and then couldn't run](bugs/messages/responses-fill-group-for-good.md)
- [A restored `SendOr` to a forgotten group doesn't come back](bugs/messages/restored-sendor-meets-forgotten-group.md)
- [An older failed request cut `Retry-After` short](bugs/messages/retry-after-is-cut-short.md)
- [Failed timers took a group to 50 MiB, and their retry stopped it](bugs/messages/retry-of-many-timers-stops-group.md)
- [A `SendOr` that waits until its receiver is forgotten doesn't come back](bugs/messages/sendor-outwaits-its-receiver.md)
- [A message both ran and came back](bugs/messages/sendor-runs-and-comes-back.md)
- [A `SendOr` to a forgotten group neither ran nor came back](bugs/messages/sendor-to-forgotten-group-stays.md)
- [A `SendOr` to a group with a spent name needed the regionals](bugs/messages/sendor-to-overdue-group-needs-regionals.md)
- [A group that was slow to answer never sent its requests](bugs/messages/slow-group-never-sends-request.md)
- [A message that passed the time limit was never counted as failed](bugs/messages/slow-message-blocks-its-pair-unlisted.md)
- [A regional that stalls as it sends can deliver a request late](bugs/messages/stalled-regional-repeats-request-late.md)
- [`status` counted messages that had run](bugs/messages/status-counts-ended-groups-messages.md)
- [Messages to a group that was out starved a node's others](bugs/messages/stuck-messages-starve-the-others.md)
- [A broadcast that the directory couldn't check stays charged after a move (open)](bugs/messages/unchecked-broadcast-stays-charged.md)
- [Messages that waited for a migration starved other senders](bugs/messages/waiting-messages-starve-a-sound-receiver.md)

### Scripts

- [An assignment in a case became a declaration](bugs/scripts/case-breaks-folded-function.md)
- [A script with an old copy of the SDK lost every key that it put](bugs/scripts/old-sdk-copy-loses-every-put.md)
- [An async generator left its last requests unanswered](bugs/scripts/script-async-generator-stops-halfway.md)
- [Four of a script's built-in functions quietly differed from Node's](bugs/scripts/script-builtins-differ-quietly.md)
- [A script's case can't use a function that another declares](bugs/scripts/script-case-misses-function.md)
- [A script with a bound function in a case was refused](bugs/scripts/script-case-refuses-bound-function.md)
- [A script could catch a limit that Node hasn't, and commit](bugs/scripts/script-catches-engines-limits.md)
- [After a caught error, a block's closures saw a later pass's variable](bugs/scripts/script-caught-error-shares-block-variable.md)
- [The bundler renamed a script's classes](bugs/scripts/script-class-names-change.md)
- [Three more ways in which a script committed what it didn't mean](bugs/scripts/script-commits-by-surprise.md)
- [A script with a const enum no longer loaded](bugs/scripts/script-const-enum-fails-to-load.md)
- [A script read a constant before its definition as `undefined`](bugs/scripts/script-constant-before-its-definition.md)
- [After `continue`, a loop's closures shared one variable](bugs/scripts/script-continue-shares-loop-variable.md)
- [A script read one form of midnight as no date](bugs/scripts/script-date-midnight-with-ten-zeros.md)
- [A script misread a date with an offset west of UTC](bugs/scripts/script-date-misreads-western-offset.md)
- [A script's call committed although its async helper had failed](bugs/scripts/script-drops-async-failure.md)
- [In a script, `length = 0` left items in an array with gaps](bugs/scripts/script-emptied-array-keeps-items.md)
- [A package's eval sees the top level of other files](bugs/scripts/script-eval-sees-other-files.md)
- [A large number arrived from a timer or a message as a bigint](bugs/scripts/script-float-becomes-bigint.md)
- [A throw from `for await` didn't wait for its generator](bugs/scripts/script-for-await-skips-clean-up.md)
- [A script saw a function under the bundler's name](bugs/scripts/script-function-name-above-declaration.md)
- [A script that printed its globals failed](bugs/scripts/script-globals-still-trip-guard.md)
- [A script's own JSON rounded 64-bit IDs](bugs/scripts/script-json-rounds-big-ids.md)
- [Keeping names broke functions that were used above their declaration](bugs/scripts/script-kept-names-break-hoisted-functions.md)
- [A script's `localeCompare` differed from Node's](bugs/scripts/script-locale-compare-differs.md)
- [In a script, a long joined string differed from its equal](bugs/scripts/script-long-joined-strings-differ.md)
- [A script couldn't declare a life span of 105 days](bugs/scripts/script-long-life-span-is-refused.md)
- [What a script imported with * inherited from Object](bugs/scripts/script-namespace-inherits-object.md)
- [In a script, a negative bigint and a negative number compared the wrong way round](bugs/scripts/script-negative-bigint-compares-backwards.md)
- [`normalize` dropped an old Hangul vowel](bugs/scripts/script-normalize-drops-hangul-vowel.md)
- [A script's add past 2^53 was made although it threw](bugs/scripts/script-overflow-commits-when-caught.md)
- [A script's regular expressions misread hyphens](bugs/scripts/script-pattern-misreads-hyphen.md)
- [A script's `put` acknowledged values that it couldn't read back](bugs/scripts/script-put-keeps-unreadable-values.md)
- [Every script ran as in development](bugs/scripts/script-runs-as-development.md)
- [Scripts ran in sloppy mode](bugs/scripts/script-runs-in-sloppy-mode.md)
- [A script's scan altered keys that weren't UTF-8](bugs/scripts/script-scan-mangles-go-keys.md)
- [A script's scan visited a key that the call had deleted](bugs/scripts/script-scan-shows-deleted-key.md)
- [A script sent half an emoji as bytes that aren't UTF-8](bugs/scripts/script-sends-broken-utf8.md)
- [A script could sort a frozen array](bugs/scripts/script-sorts-frozen-array.md)
- [A text that looked like a declaration stopped a deploy](bugs/scripts/script-template-line-breaks-deploy.md)
- [A stricter `put` ran out of fuel on a large value](bugs/scripts/script-with-tojson-runs-out-of-fuel.md)
- [A return from a loop's pattern didn't close its iterator](bugs/scripts/script-yield-in-loop-binding-skips-clean-up.md)

### Security

- [Bad tokens made every node fetch the login keys once a second](bugs/security/bad-tokens-flood-login-service.md)
- [A node whose machine boots in a cut serves no player (no fix)](bugs/security/booted-cut-off-node-refuses-players.md)
- [A causal write's randomness could be searched for](bugs/security/causal-write-has-weak-randomness.md)
- [A crowd kept its watches and places while newcomers got none](bugs/security/crowd-keeps-watches-and-places.md)
- [A handful of players filled a node's room for calls](bugs/security/crowd-of-players-fills-room-for-calls.md)
- [A crowd of players that each hold little can fill a node (open)](bugs/security/crowd-of-small-holders-fills-a-node.md)
- [A node that is cut off takes calls under an ended token, for up to a day (no fix)](bugs/security/cut-off-node-takes-ended-tokens.md)
- [One dead connection to the login service locked out new keys](bugs/security/dead-login-connection-locks-out-new-keys.md)
- [Drained regionals that were off held up every change of credentials](bugs/security/drained-regionals-block-credentials.md)
- [Every edge's console asked for the admin token](bugs/security/edges-ask-for-admin-token.md)
- [An ended admin token deleted a group](bugs/security/ended-admin-token-deletes-group.md)
- [A mint under an ended admin token ended the new one's development tokens](bugs/security/ended-admin-token-ends-new-dev-tokens.md)
- [An ended admin token took the cluster back](bugs/security/ended-admin-token-takes-cluster-back.md)
- [An ended join token was handed the authority](bugs/security/ended-join-token-gets-authority.md)
- [Strict writes under a player's withdrawn login commit when a cut heals (open)](bugs/security/ended-login-commits-strict-writes.md)
- [Strict writes under a removed token committed when a cut healed](bugs/security/ended-token-commits-strict-writes.md)
- [A data folder that existed kept its mode](bugs/security/existing-folder-stays-open.md)
- [False receipts used up the room for resent local writes](bugs/security/false-receipts-crowd-out-resends.md)
- [A token that began past all dates was accepted](bugs/security/far-nbf-is-accepted.md)
- [A guest's `crypto/rand` had only 64 bits](bugs/security/guest-randomness-has-64-bits.md)
- [No player is charged for a group that a timer's or a message's run creates (open)](bugs/security/later-runs-create-groups-for-free.md)
- [A node whose certificate had ended said that it was ready](bugs/security/locked-out-node-says-ready.md)
- [Subjects that differed in a lone surrogate were one player](bugs/security/lone-surrogates-name-one-player.md)
- [No player was charged for a group that its call's message created](bugs/security/messages-create-groups-for-free.md)
- [Nodes that missed a rotation together stayed out](bugs/security/nodes-that-miss-a-rotation-together-stay-out.md)
- [An edge from an earlier cluster wiped a new one](bugs/security/old-clusters-edge-wipes-new-cluster.md)
- [An old edge wiped a cluster that was founded from the same secrets](bugs/security/old-edge-wipes-cluster-refounded-from-same-secrets.md)
- [A test city that was founded again admitted its old nodes](bugs/security/old-edge-wipes-refounded-test-city.md)
- [`own` allowed more than the scaffolds said](bugs/security/own-allows-more-than-scaffold-says.md)
- [Settings couldn't be changed beside a cut-off regional](bugs/security/players-fails-beside-cut-off-regional.md)
- [A player was shown another's refusal](bugs/security/refusal-shown-to-another-player.md)
- [Refused mints used up a player's new groups](bugs/security/refused-mint-uses-up-births.md)
- [A removed credential stayed valid](bugs/security/removed-credential-stays-valid.md)
- [A node that ran itself again would have stopped over a bad certificate](bugs/security/renewal-beside-bad-certificate.md)
- [A reset of the admin token left its development tokens good](bugs/security/reset-admin-token-keeps-old-dev-tokens.md)
- [A reset by root left credentials that the node couldn't read](bugs/security/reset-by-root-locks-node-out.md)
- [A node that restarted without the login service served no player](bugs/security/restarted-cut-off-site-lacks-login-keys.md)
- [A node that had missed a rotation of certificates was locked out](bugs/security/returned-node-is-locked-out-after-rotation.md)
- [A revoked edge was offered to players](bugs/security/revoked-edge-offered-to-players.md)
- [A rotated admin token exported groups at a regional that was cut off](bugs/security/rotated-admin-token-exports-groups.md)
- [`rotate certificates` failed while any node was out](bugs/security/rotation-waits-for-every-node.md)
- [A node that missed a rotation while it ran stayed out](bugs/security/running-node-stays-out-after-rotation.md)
- [A second box takes the name of one that is only cut off](bugs/security/second-box-takes-a-cut-off-name.md)
- [A second box took a name from one that answered](bugs/security/second-box-with-same-address-wins.md)
- [Players who put one key were locked out of a cut-off site](bugs/security/shared-key-locks-players-out-of-cut-off-site.md)
- [Sockets and tokens strayed from their standards in small ways](bugs/security/sockets-and-tokens-stray-from-standards.md)
- [One edge could make every node set its disk aside](bugs/security/stolen-edge-empties-every-node.md)
- [One call of an edge could leave the root with no owner for good](bugs/security/stolen-edge-leaves-root-without-owner.md)
- [A stolen edge can read or change any group (open)](bugs/security/stolen-edge-reaches-any-group.md)
- [Bytes after a response put an endpoint's secrets in the log](bugs/security/stray-response-bytes-log-secrets.md)
- [A token's check outlasted the call's timeout](bugs/security/token-check-outlasts-timeout.md)
- [In Go, minting a name failed if the token ended meanwhile](bugs/security/token-ends-while-name-is-minted.md)
- [WebSockets with no token took a node past its memory](bugs/security/tokenless-sockets-fill-a-node.md)
- [Sockets with no token kept players out](bugs/security/tokenless-sockets-keep-players-out.md)
- [A call from an unlisted origin ran](bugs/security/unlisted-origin-calls-over-http.md)

### Serving

- [A call in bulk outlasted its timeout](bugs/serving/bulk-call-outlasts-timeout.md)
- [A busy group's crowd ended a waiting write in another group](bugs/serving/busy-group-evicts-others-writes.md)
- [Beside a busy group, a small owner refused the largest calls](bugs/serving/busy-group-shuts-out-largest-calls.md)
- [A busy group shut out large writes to groups in other lanes](bugs/serving/busy-group-shuts-out-other-lanes.md)
- [Beside a busy group, no write of 16 KiB could wait](bugs/serving/busy-group-shuts-out-others-writes.md)
- [A cut-off entry ignored timeouts](bugs/serving/cut-off-entry-ignores-timeouts.md)
- [A cut-off node gave valid requests 403 and 404](bugs/serving/cut-off-node-refuses-valid-requests.md)
- [Deleted keys with a lifetime stayed on disk, uncounted](bugs/serving/deleted-keys-pass-group-limit.md)
- [Some groups stayed away after a starved edge was well](bugs/serving/diverted-groups-return-late.md)
- [Ended tokens heard of diversions, and a player could stop them](bugs/serving/diverting-and-players.md)
- [A group stopped with all its voters up, awaiting one that a move had dropped](bugs/serving/dropped-voter-is-awaited.md)
- [A command sent to an edge waited for ever on a paused regional](bugs/serving/edge-waits-for-paused-regional.md)
- [A write with a feed fit no frame, and its group stopped](bugs/serving/fed-write-over-frame-limit-stops-group.md)
- [The lost attempt of a first read could run as a write](bugs/serving/first-read-runs-as-a-write.md)
- [Several busy groups leave no room for the largest call](bugs/serving/four-busy-groups-leave-no-room.md)
- [After 64 calls had timed out, a client could call no new method](bugs/serving/given-up-calls-block-new-methods.md)
- [Groups went back to a returned edge at five times the budget](bugs/serving/groups-return-past-move-budget.md)
- [Large results stalled a takeover](bugs/serving/large-results-stall-takeover.md)
- [One write of megabytes holds up its nodes](bugs/serving/large-write-stalls-node.md)
- [A late `AddFor` left a counter for good, if it once had a lifetime](bugs/serving/late-addfor-misses-once-renewed-counter.md)
- [A learner's stamp became a floor that no voter could reach](bugs/serving/learners-stamp-stops-group.md)
- [An entry on the majority's side refused a write](bugs/serving/majority-side-entry-gets-no-quorum.md)
- [A node ended or froze with the reader of its log](bugs/serving/node-stops-with-its-log-reader.md)
- [A snapshot's piece fit no frame](bugs/serving/outsized-piece-stops-group.md)
- [A node's own outage counted against a peer](bugs/serving/own-outage-counts-against-peer.md)
- [The pace made an overload of its own, or stopped altogether](bugs/serving/pace-makes-its-own-overload.md)
- [The pace outlasted a short overload by a few seconds](bugs/serving/pace-outlasts-overload.md)
- [A paused edge dropped its idle groups](bugs/serving/pause-drops-idle-groups.md)
- [A pipelined call refilled its player's allowance](bugs/serving/pipelined-calls-refill-players-allowance.md)
- [A question to a peer raced with its own timeout](bugs/serving/question-overwritten-by-its-timeout.md)
- [Request records travel whole with each move](bugs/serving/records-travel-with-each-move.md)
- [In a heavy overload a refusal said that the outcome is unknown](bugs/serving/refusal-in-doubt-without-fault.md)
- [The repeat of an applied write said "not applied"](bugs/serving/repeat-of-applied-write-says-no.md)
- [Short-lived request records refused late calls, and lost local writes](bugs/serving/short-lived-records-refuse-late-calls.md)
- [A snapshot never caught up with a busy group](bugs/serving/snapshot-never-catches-busy-group.md)
- [Stalls everywhere move groups for nothing](bugs/serving/stalls-everywhere-move-groups.md)
- [A node whose loop hung with its disk kept its clients waiting](bugs/serving/stuck-loop-answers-nothing.md)
- [A successor sometimes passed a call on to the owner that was out](bugs/serving/successor-ignores-verdict.md)
- [One large write that timed out blocked all later writes to its group](bugs/serving/timed-out-large-write-blocks-group.md)
- [A first call that was answered "not applied" made its group](bugs/serving/unapplied-first-call-creates-group.md)
- [A TypeScript write that waited in vain reported another call's refusal](bugs/serving/waiting-write-gets-anothers-refusal.md)
- [A write in flight made a takeover miss 50 ms](bugs/serving/write-in-flight-slows-takeover.md)

### Time

- [A bounded read at the owner showed a key as expired beside its renewal](bugs/time/bounded-owner-shows-key-expired-beside-renewal.md)
- [A bounded read showed a key as ended that was always renewed in time](bugs/time/bounded-read-shows-renewed-key-expired.md)
- [A key that a cut-off site set ended early if the site's time had fallen behind](bugs/time/cut-off-site-falls-behind.md)
- [A cut-off site refused a caller whose clock was fast](bugs/time/cut-off-site-refuses-fast-caller.md)
- [A step of the date made a killed process count as a crashed machine](bugs/time/date-step-drops-watermark.md)
- [A dead regional blocked `time accept` after a long power cut](bugs/time/dead-regional-blocks-time-accept.md)
- [Drained regionals that were off kept a restarted cluster without its time](bugs/time/drained-regionals-stop-the-time.md)
- [Edges that were back before the regionals lost the keys that they set](bugs/time/early-edges-lose-keys-after-power-cut.md)
- [An edge that came back ahead ended keys, and a group's time then fell](bugs/time/edge-ahead-after-cut-ends-keys.md)
- [Keys that had ended still filled their group](bugs/time/ended-keys-hold-up-timers-and-room.md)
- [A strict key that reads had shown as expired came back](bugs/time/expired-key-comes-back.md)
- [An expired key was alive at the next owner](bugs/time/expired-key-returns-after-move.md)
- [A token that had been refused as expired worked again](bugs/time/expired-token-works-again.md)
- [After every node was frozen, tokens outlived their ends](bugs/time/expired-tokens-work-after-freeze.md)
- [One player with a fast clock slowed a group's other writers](bugs/time/fast-caller-slows-shared-group.md)
- [Four regionals could begin a cluster with two times](bugs/time/founding-regionals-choose-two-times.md)
- [A frozen copy passed its bound for a caller with a slow clock](bugs/time/frozen-copy-passes-bound.md)
- [Keys that a frozen edge set as it woke ended at once](bugs/time/frozen-edge-ends-new-keys.md)
- [A node whose date was frozen too takes ended tokens as it wakes](bugs/time/frozen-node-takes-ended-tokens.md)
- [After two regionals were frozen, keys ended when their groups moved](bugs/time/frozen-regionals-end-moved-keys.md)
- [A node that started with a wrong clock believed it too readily](bugs/time/guesses-of-the-time-end-keys.md)
- [Half of the regionals' clocks took the date back](bugs/time/half-the-clocks-take-the-date-back.md)
- [A jump during a roll call ended the wait for a lower bound](bugs/time/jump-amid-roll-call-ends-wait.md)
- [An accepted jump ended the wait for a lower bound](bugs/time/jump-ends-wait-for-lower-bound.md)
- [A clock that has missed the same time as a frozen node hides the freeze](bugs/time/lagging-caller-hides-a-freeze.md)
- [In a flood of reads with large results some time out](bugs/time/large-reads-time-out.md)
- [A late delete of a key with a lifetime was lost](bugs/time/late-delete-of-expiring-key-is-lost.md)
- [A node that booted alone with a wrong clock refused good tokens](bugs/time/lone-node-refuses-good-tokens.md)
- [A call that outlasted a jump back stopped its group](bugs/time/long-call-keeps-group-in-old-time.md)
- [A cut-off site's add was counted in the next counter](bugs/time/moved-end-counts-add-in-next-round.md)
- [After a long cut, a node's time stayed seconds ahead of the others'](bugs/time/node-stays-ahead-after-a-cut.md)
- [A restart beside an absent regional put a node's time an hour ahead](bugs/time/old-clock-correction-expires-keys.md)
- [After a restart of every node, one clock ended keys everywhere](bugs/time/one-clock-ends-keys-after-restart.md)
- [After a restart of every node, one slow clock took a strict group's time back](bugs/time/one-slow-clock-takes-now-back-after-restart.md)
- [A strict read went back in time under a reused request ID](bugs/time/read-with-reused-id-sees-expired-key.md)
- [A timer whose method a deploy had renamed never began the migration that mends it](bugs/time/renamed-timer-method-never-migrates.md)
- [A local write that the owner ran again lost its keys after a freeze](bugs/time/rerun-keeps-lagging-time.md)
- [Until an upgrade is finished, a local write that runs again after a freeze loses its keys](bugs/time/rerun-lags-before-upgrade-finish.md)
- [A bounded read with no time from its caller could be too old](bugs/time/stopped-clock-serves-stale-read.md)
- [`time accept` could take the time of one slow clock](bugs/time/time-accept-takes-outvoted-clock.md)
- [After a long pause, a node ran calls by a time that had drifted](bugs/time/time-drifts-in-a-long-pause.md)
- [A strict group's time went back after the cluster's clock had gone ahead](bugs/time/time-goes-back-after-jump-ahead.md)
- [A timer or a retry slept after a clock that was ahead](bugs/time/timer-sleeps-after-wrong-clock.md)
- [A timer starved behind a repeating one](bugs/time/timer-starves-behind-repeating-timer.md)
- [A timer rang ten seconds late behind keys that had ended](bugs/time/timer-waits-behind-ended-keys.md)
- [An owner that has just woken counts an add to an ended counter](bugs/time/woken-owner-counts-ended-add.md)
- [Wrong clocks on most regionals removed keys for good](bugs/time/wrong-clocks-end-keys.md)

### Tools

- [The audit demanded service of a side that had just lost its majority](bugs/tools/audit-blames-the-old-majority.md)
- [The simulator called a request stuck while it backed off](bugs/tools/audit-counts-request-that-backs-off.md)
- [Commands hid an unknown outcome](bugs/tools/commands-hide-unknown-outcome.md)
- [The console showed old figures as live, and its reads moved groups](bugs/tools/console-shows-old-figures.md)
- [`dev` missed a save outside the function's folder](bugs/tools/dev-misses-imported-files.md)
- [`dev` missed a save in a linked folder](bugs/tools/dev-misses-saves-in-linked-folder.md)
- [A final read at a lagging site looked like a loss](bugs/tools/final-read-at-lagging-site.md)
- [The example game hid offers, and staked twice](bugs/tools/game-hides-offers.md)
- [`guesttest` fired a timer that a migration had cancelled](bugs/tools/guesttest-fires-timer-that-migration-cancelled.md)
- [A command exited 0 when its output was lost](bugs/tools/list-exits-0-on-full-disk.md)
- [Tests that had been loosened after they failed](bugs/tools/loosened-tests.md)
- [A move was reported to have stalled for 2.5 s](bugs/tools/move-stall-counts-session-wait.md)
- [A replay's plot drew a median of 7.5 ms at 10](bugs/tools/plot-clips-values.md)
- [Undoing a bad deploy erased items that the warehouse had missed](bugs/tools/put-back-erases-missed-keys.md)
- [The Rust example read a counter of 500 as 0](bugs/tools/rust-example-reads-zero.md)
- [The simulator's seeds missed a migration that runs twice, and a key that comes back](bugs/tools/seeds-miss-slow-runs.md)
- [A takeover was reported to have stalled for 28.7 s](bugs/tools/takeover-stall-counts-own-pause.md)
- [A test took it for granted that a group is born on three regionals](bugs/tools/test-assumed-three-regionals.md)
- [Traces from GPS loggers were misread without a warning](bugs/tools/trace-misreads-logger-columns.md)
- [Some traces' times were misread](bugs/tools/trace-times-misread-silently.md)
- [`up` never resumed a cluster with a revoked edge](bugs/tools/up-hangs-after-revoke.md)
- [An upgraded cluster was up before its samples were](bugs/tools/up-is-ready-before-its-samples.md)

### Watches

- [A watch got no result while sessions were being added](bugs/watches/added-sessions-starve-watch.md)
- [A cancelled watch sent one more result](bugs/watches/cancelled-watch-answers-again.md)
- [A cancelled watch still answered](bugs/watches/cancelled-watch-still-answers.md)
- [Cancelled watches filled their player's share](bugs/watches/cancelled-watches-fill-players-share.md)
- [An honest crowd of watchers kept losing its sockets](bugs/watches/crowd-of-watchers-closes-honest-sockets.md)
- [A watch at a cut-off site showed a key for 10 s after its end](bugs/watches/cut-off-watch-shows-ended-key.md)
- [A few players ended everybody's watches](bugs/watches/few-players-end-all-watches.md)
- [A forged session ended other players' watches](bugs/watches/forged-session-ends-others-watches.md)
- [A forged session made others' held reads time out](bugs/watches/forged-session-stalls-others-held-reads.md)
- [A deposed owner held a read whose version had passed](bugs/watches/held-read-waits-at-deposed-owner.md)
- [Idle watches stopped all calls](bugs/watches/idle-watches-block-all-calls.md)
- [A lost answer froze a watch for 10 s](bugs/watches/lost-watch-answer-waits-for-window.md)
- [A node that had only refused or watched kept no site](bugs/watches/no-site-after-refusal-or-watch.md)
- [Watchers that read promptly lost their sockets](bugs/watches/prompt-watchers-lose-their-sockets.md)
- [A watch with no room ran again every 10 ms](bugs/watches/starved-watch-spins.md)
- [Two players' unread Pongs froze others' watches](bugs/watches/unread-pongs-freeze-all-watches.md)
- [A watch froze after the stop of a node that was neither its entry nor its owner](bugs/watches/watch-answered-through-stopped-node.md)
- [A watch froze while its entry's domain was cut off](bugs/watches/watch-freezes-when-domain-is-cut-off.md)
- [A watch froze when its group changed owner beside a cut link](bugs/watches/watch-freezes-when-owner-changes-beside-cut-link.md)
- [A watch went on showing a run that the merge had skipped](bugs/watches/watch-keeps-skipped-run.md)
- [A causal watch went on giving results without its client's own write](bugs/watches/watch-lacks-own-writes.md)
- [A watch showed nothing for 9 s at a deposed owner](bugs/watches/watch-lags-behind-deposed-owner.md)
- [A watch missed a deploy if its group moved just after it](bugs/watches/watch-misses-deploy-after-move.md)
- [A watch missed a result that only the time had changed](bugs/watches/watch-misses-passing-time.md)
- [A watch showed the old code's result for 9 s after a deploy](bugs/watches/watch-shows-old-code.md)
- [A watch stepped back with no mark](bugs/watches/watch-steps-back-unmarked.md)
- [A watched causal group that nobody had written was migrated](bugs/watches/watched-empty-causal-group-migrates.md)
- [A cut-off site refused the clients that watched its group](bugs/watches/watcher-outruns-its-site.md)
- [One write to a much-watched group took a node past its memory](bugs/watches/watchers-pass-memory-budget.md)
