# Journal

Each entry records a [bug](#bugs), or one design decision: the problem, the options with their figures, the choice, and the wrong guesses. An entry describes the code as it was when it was written, in the words of that time, which [the glossary](../docs/glossary.md) maps to today's.
[The docs](../README.md#docs) describe today's, and [experiments/](../experiments) keeps the designs that lost.

## Consensus

- [The ordered core: no adoption, whole headers, and snapshots without a frozen view](ordered-core.md)
- [etcd's raft, one instance a group, against the core](raft-per-group.md)
- [A write waits for one sync, not three](one-sync.md)
- [A read that brings its own vote](assent.md)
- [A hedge in place of the spare follower](nearest-quorum.md)
- [Bounded writes from far away](far-bounded-writes.md)
- [A fork is patched](patches.md)
- [Replicas catch up from one history a node](catching-up.md)
- [One commit path, one queue, and typed operations](one-commit-path.md)
- [Splitting the mesh, and taking the decisions out of the replica](node-parts.md)

## Outages and restarts

- [Verdicts, eager takeovers, and the storm that they started](failure-detection.md)
- [A pulse from a busy edge to its standby](quick-verdicts.md)
- [Takeover by promises alone, and the way back](takeover.md)
- [Electing a group when it is called](bids.md)
- [Why calls at a standby were late](calls-at-the-standby.md)
- [Telling thousands of clients about one node](telling-clients.md)
- [A verdict acts in stages](staged-verdicts.md)
- [A busy cell's outage, and which voters bear it](busy-outage.md)
- [What is left of an outage, and what a fence would buy](outage-account.md)
- [A restart beside an outage](restarts.md)
- [Three voters, one out and one killed](watermark.md)
- [A box that dies in a wide power cut](trusted-disks.md)
- [What a stopping node hands over](handing-over.md)
- [How a client gets round its own entry](client-outages.md)
- [A removal that failed, and happened anyway](late-removals.md)
- [One box to a name](one-box-a-name.md)
- [A cluster version, for upgrades with no stop](cluster-version.md)
- [A node in a container](containers.md)

## Slow nodes and bad links

- [A spare beside a slow peer](slow-peers.md)
- [A slow edge sends its clients next door](diverting.md)
- [A slow box is left in a second or two](a-slow-box.md)
- [What a metro on noisy hosts spends](a-noisy-metro.md)
- [A whole domain goes out](stranded-domain.md)
- [A bystander holds its verdict until it needs one](bystanders.md)
- [Both lanes, while packets are being lost](lost-packets.md)
- [Three things that were up, and no use](half-broken.md)

## Old and damaged disks

- [Exposing an old copy of a disk](old-disks.md)
- [Two disks that go back together](two-old-disks.md)
- [A store that knows what it has lost](damaged-stores.md)
- [Checking a replica against its stamp](checksums.md)
- [A slow scrub for seats that were never told](needless-seats.md)
- [Repair at full size](repair-at-size.md)
- [Costs that grew with the cluster](ten-times-the-size.md)
- [Added regionals take their share of the directory](sharing-the-directory.md)

## Bounded and causal groups

- [Which bounded groups get a copy, and which reads it may answer](bounded-copies.md)
- [Bounded reads when the monotonic clock misses time](stopped-clocks.md)
- [A wrong wall clock expired keys](wrong-clocks.md)
- [The cluster keeps its own time](cluster-time.md)
- [A causal write waits for two disks, and hurries no others](causal-writes.md)
- [A causal write runs at the owner](causal-writes-at-the-owner.md)
- [A causal write is saved or refused, and a session is told what it has lost](lost-writes.md)
- [A resent write stands in for the first](resent-writes.md)
- [A causal delete takes only the adds that it had seen](causal-deletes.md)
- [Old code's causal writes go through the migration](late-writes.md)
- [A causal write that can't be merged rightly is kept](kept-writes.md)
- [A counter is an integer, and has an end](counters.md)
- [A sum past 64 bits](wide-counters.md)

## Finding and moving groups

- [A birth is one insert](birth.md)
- [A bulk load](bulk-load.md)
- [Minted names](minted-names.md)
- [A minted birth waits for one sync, not three](birth-in-one-sync.md)
- [A name that has lost its disks is born elsewhere](lapsed-names.md)
- [Every edge knows its metro's owners](finding-a-group.md)
- [A player who turns up brings its groups](turning-up.md)
- [When a group moves](when-to-move.md)
- [Half the moves, with as many calls on time](fewer-moves.md)
- [What is late on a cold day](a-cold-day.md)
- [A function's deadline, and the cluster's conditions](deadlines.md)
- [Which replica set, and how to price lateness](replica-menu.md)
- [What a move costs, to its nodes and to its neighbours](cheaper-moves.md)
- [Telling a busy machine from a bad place](pressure.md)

## Overload

- [One rule for overload](overload.md)
- [A collapse, and who kept it going](collapse.md)
- [When a node refuses calls](refusing-calls.md)
- [When a node is only just short](near-saturation.md)
- [One edge at twice its capacity](excess-at-one-edge.md)
- [Work that a crowd multiplies](chores.md)
- [A crowd in an outage](crowd-in-an-outage.md)
- [A crowd that reconnects at once](reconnect-storm.md)

## The cost of a call

- [Why a call at 500/s costs fifteen times one at saturation](cold-calls.md)
- [What a call costs inside the nodes](call-budget.md)
- [Where a saturated cluster's time goes](saturation.md)
- [One loop, and a crew for the other cores](all-cores.md)
- [The lane boundary](lane-boundary.md)
- [Lanes on threads](lanes-on-threads.md)
- [One wake-up for each event](wake-ups.md)
- [What a wake-up costs, and how to wait](one-poller.md)
- [No goroutine for a client's connection](idle-sockets.md)
- [Paced turns, while calls have time to spare](paced-turns.md)
- [A busy edge always paces, and a call with no time to spare rings it](doorbell.md)
- [Beside a slow disk, clients end a gap and peers don't](clients-end-a-gap.md)
- [A call leaves the runtime's monitor thread asleep](monitor-thread.md)
- [Who writes a call's answer](answering-clients.md)
- [The way of a frame and of a client's call through a node, and its collections](way-of-a-call.md)
- [A reply says where its time went](call-timing.md)
- [Work that nobody waits for rides on work that somebody does](work-at-leisure.md)
- [A frame can wait while its caller does](spare-frames.md)
- [What an idle node spends](idle-cost.md)
- [What a one-core edge showed](small-edges.md)

## Storage

- [A log of our own in front of Pebble](own-log.md)
- [What a read and a write of a group's state cost](store-layout.md)
- [A sync can wait while its caller does](shared-syncs.md)
- [A sync in two steps, not three](sync-steps.md)
- [Compactions for tombstones](tombstones.md)
- [What a store does in hours, and on a large machine](store-limits.md)
- [The store's locks, seeks and cache misses](store-misses.md)
- [What grows in a long run](long-run.md)
- [A write in passing opens no site](sites-for-passers-by.md)
- [Slots that come in bulk go straight to the last level](bulk-tables.md)
- [Request records that are short-lived, and cheap to forget](short-lived-records.md)

## Running functions

- [Stopping a guest, and running it within the node's turn](guest-metering.md)
- [Resetting a guest between calls](guest-reset.md)
- [A reset restores only what that method writes](resets-by-method.md)
- [Preparing a module once per machine, and the JavaScript guest](guest-images.md)
- [A node runs its own copy of an image](private-images.md)
- [What a Go guest spends its time on](guest-cost.md)
- [The meter, wazero's code, and other engines](guest-engines.md)
- [A compiler of our own, and why it isn't shipped](own-compiler.md)
- [A Go guest's JSON is done by the host](host-json.md)
- [A Go guest's first allocations are bumped](bump-allocator.md)
- [Making ordinary TypeScript fast](script-runtime.md)
- [A hundred modules on one edge](many-modules.md)
- [Sharing the turns and the workers](long-calls.md)
- [A dear method beside cheap ones](dear-methods.md)
- [Why Go's calls were later than TypeScript's](late-lists.md)
- [A slow read is confirmed while it runs](slow-reads-confirmed-meanwhile.md)
- [The same limits on every node](same-limits.md)
- [Ranking and searching in the host](ranked-reads.md)

## Messages and backups

- [A failed message stays with its sender](failed-messages.md)
- [Forgetting a sender safely](message-counts.md)
- [Groups that end, and leave nothing behind](life-spans.md)
- [Groups that ended early, late or never](life-spans-meet-other-features.md)
- [A change feed: a backlog in each group, and logs on the regionals](change-feed.md)
- [Messages in batches](messages-in-batches.md)
- [HTTP requests are letters](outbound-requests.md)
- [A backup is a list of exports](backup.md)
- [Backups in bulk](bulk-backups.md)
- [A list waits for the nodes that may hide a newborn](waiting-lists.md)
- [An archive comes in parts, and an import rolls forward](archives-in-parts.md)
- [What a restore must turn back, and what it must not](turning-back.md)
- [What can't be known of a migration, and what was hidden](first-backups.md)

## Clients and tokens

- [The TypeScript client](typescript-client.md)
- [The C# client](csharp-client.md)
- [One test suite for every client](conformance-suite.md)
- [Keeping one client's writes in order](write-order.md)
- [Order across sites and deploys](calling-off.md)
- [What a client does when its past, or its network, is taken away](client-recovery.md)
- [When an entry may say that nothing was applied](applied.md)
- [Watchers share a run](shared-watches.md)
- [Credentials that a stolen edge can't use or undo](credentials.md)
- [Keeping a stolen edge from the platform](containing-a-stolen-edge.md)
- [Tokens that can do one thing, and end when they should](limited-tokens.md)
- [The console](console.md)
- [Building a raid boss as a new user](raid-boss.md)

## Checking

- [The simulator, and what it found](simulator.md)
- [A checker that copes with hot groups](checker.md)
- [Checking a crowd's answers, and who is missing from them](checking-a-crowd.md)
- [The checker holds a function with no local writes to more](stronger-checker.md)
- [Outside checks: one lost write, and eleven other faults](independent-check.md)
- [Reading the code against what it stands on](library-review.md)
- [What a passing replay proves](replay-evidence.md)
- [One supervisor owns a machine's nodes](local-cluster.md)

## Measuring

- [What the fixes for wrong answers cost the game](cost-of-right-answers.md)
- [The baseline](baseline.md)
- [Making the generator no kinder than life](true-measure.md)
- [Keeping the generator's timers out of the latency](replay-timing.md)
- [Waking the generator once a beat](generator-on-a-beat.md)
- [The district, beside the third release](cheaper-and-sooner.md)
- [What each rule of pacing costs, and buys](what-pacing-buys.md)
- [Phones took the file with which a fault is ordered](generator-open-files.md)
- [A park, and how a test city serves TLS](park.md)
- [Where the town's late calls come from](town-accounting.md)
- [Lanternfield's size: it stands, and it is late](scale.md)
- [The first release's figures](first-figures.md)
- [The same district, on hosts of every temper](district-runs.md)
- [What a whole metro showed that a district had hidden](a-crowded-edge.md)
- [A commute at three sizes, simulated](commute-at-size.md)
- [Lanternfield's full size, again](full-size.md)
- [Up the rungs, on many machines](rungs.md)
- [What the fixes since the second release cost](cost-of-the-fixes.md)

## Bugs

Each says who found the bug, how it showed, its cause, its fix and its test. Those still open are in the [known issues](../README.md#known-issues).

- [An add was lost from a counter that was renewed in time](add-to-renewed-counter-is-lost.md)
- [A watch got no result while sessions were being added](added-sessions-starve-watch.md)
- [An `AddFor` was dropped, and its counter never ended](addfor-lost-counter-stays.md)
- [An incomplete backup replaced any file named `FILE.partial`](backup-clobbers-partial-file.md)
- [A backup beside a restore passed for a whole one](backup-during-restore-loses-items.md)
- [A backup after a restore that had failed for some groups passed for a whole one](backup-after-failed-restore-doubles-items.md)
- [A backup got small calls refused](backup-gets-small-calls-refused.md)
- [A command waited for ever on a paused node](backup-hangs-on-paused-node.md)
- [A command sent to an edge waited for ever on a paused regional](edge-waits-for-paused-regional.md)
- [A backup held old settings](backup-has-old-player-settings.md)
- [A backup that exited 0 lacked saved causal writes](backup-lacks-saved-causal-writes.md)
- [A full owner forgot the copies of a group that was in use](full-owner-forgets-copies.md)
- [A kept write counted as saved once a deploy had made its method a read](kept-write-counts-as-saved-when-read.md)
- [A kept write hid a restore from its Go client](kept-write-hides-a-restore.md)
- [Large answers from many owners took their entry past its memory](large-answers-from-many-owners-pass-memory.md)
- [One write of megabytes holds up its nodes](large-write-stalls-node.md)
- [Beside one lost group, a restore made every function's backups partial](lost-group-spoils-backups-after-restore.md)
- [`own` allowed more than the scaffolds said](own-allows-more-than-scaffold-says.md)
- [A backup of a half-restored cluster passed for whole](partial-backup-hides-mendable-restore.md)
- [After one delete a restore could not succeed, and its advice destroyed newer writes](restore-never-ends-after-delete.md)
- [A script read one form of midnight as no date](script-date-midnight-with-ten-zeros.md)
- [A text that looked like a declaration stopped a deploy](script-template-line-breaks-deploy.md)
- [A large message in fragments still had only 30 s](socket-cuts-slow-fragmented-upload.md)
- [After a long pause, a node ran calls by a time that had drifted](time-drifts-in-a-long-pause.md)
- [Traces from GPS loggers were misread without a warning](trace-misreads-logger-columns.md)
- [Two disks of five took a saved causal write with them](two-of-five-disks-lose-saved-causal-write.md)
- [Two dead edges made every backup partial](backup-partial-with-two-edges-out.md)
- [A backup's own exports crowded each other out](backup-refuses-its-own-exports.md)
- [A backup beside many lost groups saved nothing](backup-saves-nothing-beside-many-lost-groups.md)
- [Bad tokens made every node fetch the login keys once a second](bad-tokens-flood-login-service.md)
- [A barred node with an empty or old disk shows as silent](barred-empty-node-shows-as-silent.md)
- [A far site confirmed a result that wasn't stored](blind-run-goes-by-map-order.md)
- [After a deploy, a repeat replaced an early answer](early-answer-across-deploy.md)
- [An edge passed requests to a regional that was cut off from the root](edge-passes-exports-to-cut-off-regional.md)
- [A bounded read at the owner showed a key as expired beside its renewal](bounded-owner-shows-key-expired-beside-renewal.md)
- [A bounded read showed a key as ended that was always renewed in time](bounded-read-shows-renewed-key-expired.md)
- [An import that broke off left its parts in the group for good](broken-import-leaves-parts.md)
- [A call in bulk outlasted its timeout](bulk-call-outlasts-timeout.md)
- [A very busy group refuses a local write that is sent again](busy-group-refuses-resent-local-write.md)
- [A socket that never paused needed no token](busy-socket-has-no-deadline.md)
- [Held reads used up a player's new groups](calls-in-flight-block-players-births.md)
- [A cancelled watch sent one more result](cancelled-watch-answers-again.md)
- [A cancelled watch still answered](cancelled-watch-still-answers.md)
- [Cancelled watches filled their player's share](cancelled-watches-fill-players-share.md)
- [Sixty causal writes jammed an edge's link](causal-burst-jams-link.md)
- [Presence traffic held strict calls in a domain that was cut off](causal-calls-hold-client-in-cut-off-domain.md)
- [What a causal group still can't do](causal-limits.md)
- [A disk could change a block of a loaded module unnoticed](changed-block-of-loaded-module.md)
- [After a clean removal beside an outage, `status` said that a group was under strength](clean-remove-beside-outage-leaves-under-strength.md)
- [Removing a dead site's buddy made every backup partial](clean-remove-spoils-backups-beside-outage.md)
- [Two clean removals beside one outage make lists and backups partial (open)](clean-removes-spoil-lists-beside-one-outage.md)
- [Two clean stops beside an outage stopped a group](clean-stops-together-stop-group.md)
- [One strict call took a client from the only site that could serve its session](client-leaves-site-that-holds-its-session.md)
- [A client stayed with a cut-off entry that said it was back](client-stays-with-cut-off-entry-that-said-back.md)
- [The compiler gave wrong results for nine forms of code](miscompiled-code.md)
- [Commands hid an unknown outcome](commands-hide-unknown-outcome.md)
- [The console showed old figures as live, and its reads moved groups](console-shows-old-figures.md)
- [A folder that was moved by copying stopped its groups beside an outage](copied-folder-beside-outage-stops-group.md)
- [A crashed site with an absent buddy held up backups, deletes and migrations](crashed-site-waits-for-absent-buddy.md)
- [A cut-off node kept a longer bound after a deploy had lowered it](cut-off-copy-keeps-longer-bound.md)
- [A cut-off entry ignored timeouts](cut-off-entry-ignores-timeouts.md)
- [A cut-off node threw away its copy after two idle minutes](cut-off-node-drops-idle-causal-group.md)
- [A cut-off node gave valid requests 403 and 404](cut-off-node-refuses-valid-requests.md)
- [A node that is cut off takes calls under an ended token (no fix)](cut-off-node-takes-ended-tokens.md)
- [A cut-off owner closed its own site](cut-off-owner-closes-its-own-site.md)
- [A cut-off site refused a group that had been idle through four deploys](cut-off-site-drops-old-code.md)
- [After a deploy, a cut-off site refused even reads](cut-off-site-refuses-all-after-deploy.md)
- [A cut-off site's old writes landed on top of a restore](cut-off-site-writes-over-restore.md)
- [One dead connection to the login service locked out new keys](dead-login-connection-locks-out-new-keys.md)
- [Each damaged store stayed in memory](damaged-stores-stay-in-memory.md)
- [A step of the date made a killed process count as a crashed machine](date-step-drops-watermark.md)
- [A step of the date ended a backup's hold on message counts](date-steps-during-backup.md)
- [A Go client on plain HTTP found dead connections only by timeouts](dead-plain-connections.md)
- [A dead edge made a later clean restart stop the root](dead-stranger-spoils-restarts.md)
- [After an import, a site's pending delete took adds that it never saw](delete-after-import-takes-unseen-adds.md)
- [A delete beside more than 64 repeated adds left some that it had seen](delete-leaves-adds-that-ran-twice.md)
- [A deleted causal group went on taking writes](deleted-causal-group-still-takes-writes.md)
- [A failure that no restore could mend made backups partial for a day](deleted-group-makes-backups-partial.md)
- [A deleted group passed for one that is lost, and failed a drain](deleted-group-passes-for-lost.md)
- [Deleted keys with a lifetime stayed on disk, uncounted](deleted-keys-pass-group-limit.md)
- [A deploy that renamed a counter lost acknowledged adds](deploy-loses-causal-adds.md)
- [A deploy didn't retry the failures of a dead owner's idle groups](deploy-retries-nothing-of-dead-owner.md)
- [Deploys while a site was down took edges past their memory](deploys-beside-absent-site-pass-memory.md)
- [A deposed owner refused calls for a migration that had since succeeded](deposed-owner-gives-migration-error.md)
- [The root stayed in one metro after a regional's reboot](directory-stays-in-one-metro.md)
- [Some groups stayed away after a starved edge was well](diverted-groups-return-late.md)
- [A node's own outage counted against a peer](own-outage-counts-against-peer.md)
- [A paused edge dropped its idle groups](pause-drops-idle-groups.md)
- [Ended tokens heard of diversions, and a player could stop them](diverting-and-players.md)
- [A drain through a node that was behind said that it was done](drain-at-lagging-node-says-done.md)
- [Removing two drained nodes ended groups whose first call had timed out](drain-overlooks-unborn-groups.md)
- [A drained buddy never looked empty](drained-buddy-never-looks-empty.md)
- [A drained buddy and a restart made backups partial](drained-buddy-spoils-backups-after-restart.md)
- [An edge that was removed in good order counted as a lost disk](drained-edge-counts-as-lost-disk.md)
- [A group stopped with all its voters up, awaiting one that a move had dropped](dropped-voter-is-awaited.md)
- [A dump of an unused minted name created its group](dump-creates-minted-group.md)
- [An ended admin token deleted a group](ended-admin-token-deletes-group.md)
- [A mint under an ended admin token ended the new one's development tokens](ended-admin-token-ends-new-dev-tokens.md)
- [An ended admin token took the cluster back](ended-admin-token-takes-cluster-back.md)
- [An ended join token was handed the authority](ended-join-token-gets-authority.md)
- [Keys that had ended still filled their group](ended-keys-hold-up-timers-and-room.md)
- [Some errors were plain text](errors-that-are-not-problems.md)
- [A data folder that existed kept its mode](existing-folder-stays-open.md)
- [A strict key that reads had shown as expired came back](expired-key-comes-back.md)
- [An expired key was alive at the next owner](expired-key-returns-after-move.md)
- [An export over HTTP that lacked saved writes answered 200](export-over-http-hides-lack.md)
- [Exports side by side took a node past its memory](exports-pass-memory-budget.md)
- [A refused import left its group created](failed-import-creates-group.md)
- [A message that had only failed got its receiver emptied](failed-message-gets-group-emptied.md)
- [Failed messages filled a causal group](failed-messages-fill-causal-group.md)
- [After a failed migration, a client's old write landed last](failed-migration-lets-old-write-land-last.md)
- [A broadcast that failed held up its sender's other messages](failing-broadcast-holds-up-other-messages.md)
- [A first-release backup was migrated twice](first-backup-migrates-twice.md)
- [A large group of a first-release backup was refused](first-backup-of-large-group-is-refused.md)
- [A burst of calls locked the first release's Go client out of a causal group](first-go-client-locked-out.md)
- [The lost attempt of a first read could run as a write](first-read-runs-as-a-write.md)
- [The first release's receipt of a dropped message got its group emptied](first-releases-receipt-gets-group-emptied.md)
- [Flush and close told of one lost local write, and hid the others](flush-hides-lost-local-writes.md)
- [TypeScript's flush never tried a sound standby](flush-ignores-standby.md)
- [A forged session ended other players' watches](forged-session-ends-others-watches.md)
- [A copy of the founder's folder served as the root](founders-first-copy-answers-404.md)
- [With 1,024 local writes kept, the clients refused reads too](full-client-refuses-reads.md)
- [A node that couldn't load a function kept its groups](full-disk-strands-groups-after-deploy.md)
- [On a full tmpfs a read crashed its node](full-tmpfs-crashes-node.md)
- [The example game hid offers, and staked twice](game-hides-offers.md)
- [After 64 calls had timed out, a client could call no new method](given-up-calls-block-new-methods.md)
- [The Go client's clock fell behind while its machine slept](go-clock-stops-in-sleep.md)
- [Go's Flush hung if the Client closed while it waited](go-flush-hangs-after-close.md)
- [A Go client on plain HTTP never renewed its token in time](go-http-client-lets-token-expire.md)
- [The Go client applied a write with another call's argument](go-http-write-takes-next-calls-argument.md)
- [The Go client dropped sound sockets on a slow link](go-uploads-fail-on-slow-link.md)
- [Deleting a causal group dropped a saved message](group-delete-drops-saved-messages.md)
- [A group that was lost amid a move held up `status --wait` and drains](group-lost-amid-move-blocks-status-and-drain.md)
- [A living group stayed listed as lost](living-group-stays-listed-as-lost.md)
- [A damaged voter stopped at a causal call](damaged-voter-stops-at-causal-call.md)
- [Groups went back to a returned edge at five times the budget](groups-return-past-move-budget.md)
- [A node that started with a wrong clock believed it too readily](guesses-of-the-time-end-keys.md)
- [A handshake's answer raced the opening of its socket](handshake-answer-races-detach.md)
- [A restarted node's first two modules raced inside the engine](first-engines-race.md)
- [A drain and a clean stop each had a data race](races-in-a-drain-and-a-stop.md)
- [Half of the regionals' clocks took the date back](half-the-clocks-take-the-date-back.md)
- [Held reads kept no causal site](held-reads-keep-no-causal-site.md)
- [Some HTTP errors were plain text](http-errors-in-plain-text.md)
- [`status` blamed the network for a hung disk](hung-disk-is-blamed-on-network.md)
- [Idle HTTPS connections took a node past its memory](idle-https-connections-pass-memory-budget.md)
- [Idle replicas could rot one after another](idle-replicas-rot-unseen.md)
- [Idle watches stopped all calls](idle-watches-block-all-calls.md)
- [A refused import advised the flag that it had been given](import-advises-a-flag-that-was-given.md)
- [An import made a causal group of a function that had become strict](import-makes-causal-group-of-strict-function.md)
- [A bulk import with a hold made a causal group of a strict function](bulk-import-makes-causal-group-of-strict-function.md)
- [An export of the first release made a causal group of a strict function](first-release-import-makes-causal-group.md)
- [An import under another name swallowed a message](import-swallows-waiting-message.md)
- [A write within all limits passed the limit of a frame](index-changes-pass-frame-limit.md)
- [A restore that was interrupted and run again at once made later restores hang](interrupted-restore-blocks-all-restores.md)
- [A newer token hid that a session named an undone write](joined-session-hides-undone-write.md)
- [One `json_encode` froze a node, and no limit ended its call](json-shape-freezes-node.md)
- [A receiver that a restore kept could run a message again](kept-receiver-runs-a-message-again.md)
- [A sender that a restore kept dropped a message that it had undone](kept-sender-drops-undone-message.md)
- [A kill amid takeovers stopped every group that was shared with the absent node](kill-amid-takeovers-stops-groups.md)
- [A kill during a node's first sync counted as a crash of its machine](kill-during-start-loses-excuse.md)
- [In a flood of reads with large results some time out](large-reads-time-out.md)
- [Large results stalled a takeover](large-results-stall-takeover.md)
- [Writes with large results took a node past its memory](large-write-results-pass-memory-budget.md)
- [A late add brought back a count that was deleted](late-add-brings-back-deleted-count.md)
- [A late `AddFor` left a counter for good, if it once had a lifetime](late-addfor-misses-once-renewed-counter.md)
- [A very late birth left an empty seat behind](late-birth-leaves-empty-seat.md)
- [A late delete of a key with a lifetime was lost](late-delete-of-expiring-key-is-lost.md)
- [A late delete took a counter twice](late-delete-takes-counter-twice.md)
- [A deploy's first attempt undid a later rollback](late-deploy-undoes-rollback.md)
- [An abandoned restore's first request could stop a later restore](late-first-barrier-stops-later-restore.md)
- [A large board never got its index](large-board-never-gets-its-index.md)
- [A restore's hold came after its release](late-hold-stops-messages.md)
- [Finishing a restore that was all but over emptied groups that it had kept](late-interrupted-restore-empties-live-function.md)
- [A late local answer made TypeScript keep a write that was saved](late-local-answer-brings-write-back.md)
- [A finished restore's batch erased later writes](late-restore-batch-erases-writes.md)
- [A late write was applied in part](late-write-is-applied-in-part.md)
- [A late write made a migration send its message again](late-write-repeats-migration-message.md)
- [One late write undid saved writes to other keys](late-write-undoes-writes-to-other-keys.md)
- [After a cut and a deploy, sites took minutes to agree](late-writes-take-minutes-to-merge.md)
- [A layer's addresses could overflow at a restart](layer-addresses-overflow.md)
- [A learner's stamp became a floor that no voter could reach](learners-stamp-stops-group.md)
- [A message from before a restore ran at a node that hadn't heard of it](letter-passes-unheard-barrier.md)
- [A change of level is refused while one first seat is out (open)](level-change-waits-for-every-first-seat.md)
- [A command exited 0 when its output was lost](list-exits-0-on-full-disk.md)
- [A list is partial while most of some first seats are out (open)](list-partial-beside-most-first-seats.md)
- [One cut-off entry reversed two writes of a client](local-write-jumps-the-line.md)
- [Subjects that differed in a lone surrogate were one player](lone-surrogates-name-one-player.md)
- [A key of exactly 1 MiB failed every scan that reached it](longest-key-breaks-scans.md)
- [A write that replaces megabytes of keys takes a small node past its memory](long-expiring-keys-pass-memory.md)
- [Tests that had been loosened after they failed](loosened-tests.md)
- [One lost group held up every rolling restart, and its last voter's removal](lost-group-blocks-status-wait-and-remove.md)
- [After a lost packet, the generator dated replies too early](lost-packet-dates-replies-early.md)
- [One lost session failed every call in flight](lost-session-fails-many-calls.md)
- [A lost answer froze a watch for 10 s](lost-watch-answer-waits-for-window.md)
- [A third removal waits for a node that is out (open)](remove-waits-for-dead-edge.md)
- [A drain didn't end while players used names that were minted before it](drain-waits-for-spare-names.md)
- [`status` counted removed nodes](removed-nodes-count-in-status.md)
- [A watch froze when its group changed owner beside a cut link](watch-freezes-when-owner-changes-beside-cut-link.md)
- [A machine crash beside an outage stops a group of three](machine-crash-beside-outage-stops-births.md)
- [A machine that is put back with its memory can lose a write](machine-put-back-with-its-memory.md)
- [A majority stayed in one domain](majority-stays-in-one-domain.md)
- [Eight Go functions took a 128 MiB edge past its memory](many-modules-pass-small-edges-memory.md)
- [With huge pages, a call read another call's memory](memory-leaks-between-calls-on-huge-pages.md)
- [After a postponed migration, a mended message wasn't retried](mended-message-is-passed-after-postponed-migration.md)
- [A message was passed after one failure](message-passed-after-one-failure.md)
- [A message that had run was kept as failed once its receiver was deleted](message-that-ran-is-listed-as-failed.md)
- [A migration committed twice](migration-commits-twice.md)
- [A minted group stopped when a small metro's edges were cut off](minted-group-stops-when-edges-are-cut-off.md)
- [One lost disk made a minted name begin a second group](minted-name-begins-two-groups.md)
- [A clean stop beside an outage stops a group, if the third voter is slow](missed-roll-call-stops-group.md)
- [On a small edge some functions were never opened again](module-starves-at-load-gate.md)
- [A move just after two boots needs the directory](move-after-boots-needs-directory.md)
- [A move stopped a group whose voter had restarted beside an outage](move-after-restart-stops-group.md)
- [A drain never ended if a group was just moving to its node](move-lands-on-draining-node.md)
- [`Near` placed a value by another field than its `lat`](near-reads-another-field.md)
- [A newborn minted group began again, empty](newborn-minted-group-begins-again.md)
- [No node could join after many deploys](no-node-can-join-after-many-deploys.md)
- [A node that had only refused or watched kept no site](no-site-after-refusal-or-watch.md)
- [A node ended or froze with the reader of its log](node-stops-with-its-log-reader.md)
- [Every node compiled and kept every version that had ever been deployed](nodes-load-every-old-version.md)
- [Nodes that missed a rotation together stayed out](nodes-that-miss-a-rotation-together-stay-out.md)
- [A module within all limits took a node past its memory](odd-module-passes-memory-budget.md)
- [A restart beside an absent regional put a node's time an hour ahead](old-clock-correction-expires-keys.md)
- [An edge from an earlier cluster wiped a new one](old-clusters-edge-wipes-new-cluster.md)
- [A crash that is long over stops an unused name while two of its nodes are out](old-crash-blocks-minted-names.md)
- [An old disk voted once its witness had been removed](old-disk-votes-after-witness-removed.md)
- [An old edge wiped a cluster that was founded from the same secrets](old-edge-wipes-cluster-refounded-from-same-secrets.md)
- [A test city that was founded again admitted its old nodes](old-edge-wipes-refounded-test-city.md)
- [An earlier release's count of a failed message got its group emptied](old-failed-count-gets-group-emptied.md)
- [An earlier release's sender was emptied for a message that was discarded](old-discarded-message-gets-sender-emptied.md)
- [An old folder went on with a sealed stream, and lost local writes](old-folder-at-its-own-path-resumes-sealed-stream.md)
- [Every node keeps the methods of each old version in memory](old-manifests-stay-in-memory.md)
- [A session from before a restore made a client forget its own writes](old-session-replaces-newer.md)
- [One cut link held each causal call for 2 s](one-cut-link-holds-causal-calls.md)
- [Containers that shared /dev/shm removed each other's watermarks](shared-shm-loses-watermarks.md)
- [A node behind a cut link refuses a causal group once it is cut off altogether](site-behind-cut-link-refuses-when-cut-off.md)
- [One player took a node's memory](one-player-fills-a-node.md)
- [Functions with large tables took an edge past its memory, unseen](open-modules-hide-from-memory-budget.md)
- [Another call under a used ID was saved, and then dropped](other-call-under-used-id-is-dropped.md)
- [The restore of another backup hid an unfinished one](other-restore-hides-unfinished-one.md)
- [A restore that another had stopped advised running it again](overtaken-restore-advises-rerun.md)
- [A restore that was overtaken as it ended its holds advised running it again](overtaken-restore-still-advises-rerun.md)
- [A player could mint a name that it couldn't call](player-mints-name-it-cannot-call.md)
- [A second restore emptied a group that the first had kept](second-restore-empties-partly-kept-function.md)
- [A second restore left the first one's code running](second-restore-keeps-first-ones-code.md)
- [The pace made an overload of its own, or stopped altogether](pace-makes-its-own-overload.md)
- [The pace outlasted a short overload by a few seconds](pace-outlasts-overload.md)
- [A page couldn't send Tagalong-Bulk](page-cannot-send-bulk.md)
- [Restoring a partial backup emptied sound groups](partial-restore-empties-old-groups.md)
- [After the phone's date was set, a hedged write failed as bad_request](phone-clock-step-fails-hedged-write.md)
- [A pipelined call refilled its player's allowance](pipelined-calls-refill-players-allowance.md)
- [A player created groups past its allowance](player-births-go-uncharged.md)
- [Settings couldn't be changed beside a cut-off regional](players-fails-beside-cut-off-regional.md)
- [A replay's plot drew a median of 7.5 ms at 10](plot-clips-values.md)
- [While a migration is postponed, a renamed method has no name that works](postponed-migration-stops-renamed-method.md)
- [A node renewed its promises on a disk that it had just condemned](promises-renewed-on-a-condemned-disk.md)
- [Watchers that read promptly lost their sockets](prompt-watchers-lose-their-sockets.md)
- [A strict read went back in time under a reused request ID](read-with-reused-id-sees-expired-key.md)
- [A reader went back to a value that it had seen replaced](reader-goes-back-beside-a-retried-put.md)
- [A client goes back to a replaced value, with the owner in reach](reader-goes-back-with-owner-in-reach.md)
- [Reconnections used up a kept write's receipts](reconnections-use-up-receipts.md)
- [Request records travel whole with each move](records-travel-with-each-move.md)
- [Over plain HTTP, a redial kept a call from its third entry](redial-keeps-call-from-third-entry.md)
- [In a heavy overload a refusal said that the outcome is unknown](refusal-in-doubt-without-fault.md)
- [A player was shown another's refusal](refusal-shown-to-another-player.md)
- [A refused deploy left its lower bound in force](refused-deploy-lowers-bound.md)
- [A refused restore left old code on live data](refused-restore-leaves-old-code.md)
- [`remove --dead` didn't say that births would stop](remove-dead-stops-births-unsaid.md)
- [`remove` discarded saved causal writes](remove-discards-saved-causal-writes.md)
- [`remove` threw away the writes that `failed` listed as kept](remove-loses-writes-kept-for-migration.md)
- [A removed credential stayed valid](removed-credential-stays-valid.md)
- [A removed node was awaited for good](removed-node-is-awaited-for-good.md)
- [A timer whose method a deploy had renamed never began the migration that mends it](renamed-timer-method-never-migrates.md)
- [A node that ran itself again would have stopped over a bad certificate](renewal-beside-bad-certificate.md)
- [A socket forgot a renewal that it could not check](renewed-socket-gets-401.md)
- [A repair of domains never ended](repair-finds-no-layout-for-regional-owner.md)
- [Repair missed groups whose first call had timed out](repair-misses-unborn-groups.md)
- [After a finished repair, the loss of one domain blocked unused minted names](repaired-disk-and-domain-block-minted-names.md)
- [After a finished repair, one outage blocked unused minted names](repaired-disk-blocks-minted-names.md)
- [The repeat of an applied write said "not applied"](repeat-of-applied-write-says-no.md)
- [The repeat of an applied write was refused after a deploy](repeat-refused-after-deploy.md)
- [A box that was replaced beside an outage left `status` under strength](replaced-box-beside-outage-leaves-under-strength.md)
- [A move or a minted name failed if its token ended just after a login](request-fails-just-after-login.md)
- [Unfinished heads took a node past its memory](request-heads-pass-memory-budget.md)
- [A request ID could arrive as another](request-id-changes-on-the-way.md)
- [Finishing a restore emptied a group whose message had never run](rerun-restore-empties-live-function.md)
- [A restore that was run again kept linked groups](rerun-restore-keeps-linked-group.md)
- [After a reconnection, sending 300 local writes again never ended](resending-local-writes-never-ends.md)
- [A resent local write was overwritten by an earlier one](resent-write-loses-to-earlier-write.md)
- [A reset of the admin token left its development tokens good](reset-admin-token-keeps-old-dev-tokens.md)
- [A reset by root left credentials that the node couldn't read](reset-by-root-locks-node-out.md)
- [A restarted node awaited an absent voter that it had never met](restart-awaits-voter-never-met.md)
- [A site that restarted while cut off refused reads](restarted-cut-off-site-refuses-reads.md)
- [A cut-off site that lacks a deploy's module refuses its calls](cut-off-site-lacks-new-module.md)
- [An emptied replica was copied again only after a write](emptied-replica-waits-for-a-write.md)
- [Writes waited out their timeouts at a site that had restarted while cut off](restarted-site-in-cut-off-domain-hangs-calls.md)
- [A site that restarted in a cut-off domain let its first calls hang](restarted-site-forwards-instead-of-waiting.md)
- [An archive forgot that its group's migration was postponed](restore-drops-postponed-migration.md)
- [A restore erased the messages that its own deploy had set free](restore-erases-delivered-message.md)
- [A second restore failed over an unrelated function](restore-freezes-unrelated-function.md)
- [A restore took a busy group for unlinked](restore-keeps-busy-market.md)
- [A restore missed a link through a deleted group](restore-keeps-linked-group.md)
- [A restore lost a message whose receiver had only refused it](restore-loses-failed-message.md)
- [No group could be restored while the login service was down](restore-needs-login-service.md)
- [A restore without --overwrite replaced live groups](restore-overwrites-unasked.md)
- [One edge that was out stopped a restore at a lowered bound](restore-stops-at-lowered-bound.md)
- [After a restore, a causal group that had only been read was migrated](restored-empty-causal-group-migrates.md)
- [A box that was killed at the wrong moment ran on its retired disk](retired-disk-runs-after-a-kill.md)
- [A retried add survived its own client's delete](retried-add-survives-own-delete.md)
- [Many writes with large results took a small node past its memory](retried-large-writes-pass-memory.md)
- [After a hedged delete, the site's next delete destroyed adds that it never counted](retried-take-loses-saved-adds.md)
- [A node that had missed a rotation of certificates was locked out](returned-node-is-locked-out-after-rotation.md)
- [A node that missed a rotation while it ran stayed out](running-node-stays-out-after-rotation.md)
- [A revoked edge was offered to players](revoked-edge-offered-to-players.md)
- [A rollback shipped the wrong code](rollback-at-lagging-node-ships-wrong-code.md)
- [A running backup cut a restore's holds short](running-backup-spoils-restore.md)
- [The Rust example read a counter of 500 as 0](rust-example-reads-zero.md)
- [An async generator left its last requests unanswered](script-async-generator-stops-halfway.md)
- [Four of a script's built-in functions quietly differed from Node's](script-builtins-differ-quietly.md)
- [A script could catch a limit that Node hasn't, and commit](script-catches-engines-limits.md)
- [After a caught error, a block's closures saw a later pass's variable](script-caught-error-shares-block-variable.md)
- [The bundler renamed a script's classes](script-class-names-change.md)
- [Three more ways in which a script committed what it didn't mean](script-commits-by-surprise.md)
- [A script read a constant before its definition as undefined](script-constant-before-its-definition.md)
- [After continue, a loop's closures shared one variable](script-continue-shares-loop-variable.md)
- [A script misread a date with an offset west of UTC](script-date-misreads-western-offset.md)
- [A script's call committed although its async helper had failed](script-drops-async-failure.md)
- [In a script, length = 0 left items in an array with gaps](script-emptied-array-keeps-items.md)
- [A package's eval sees the top level of other files](script-eval-sees-other-files.md)
- [A large number arrived from a timer or a message as a bigint](script-float-becomes-bigint.md)
- [A throw from for await didn't wait for its generator](script-for-await-skips-clean-up.md)
- [A return from a loop's pattern didn't close its iterator](script-yield-in-loop-binding-skips-clean-up.md)
- [A script saw a function under the bundler's name](script-function-name-above-declaration.md)
- [A script's own JSON rounded 64-bit IDs](script-json-rounds-big-ids.md)
- [A script's `localeCompare` differed from Node's](script-locale-compare-differs.md)
- [A script's regular expressions misread hyphens](script-pattern-misreads-hyphen.md)
- [In a script, a long joined string differed from its equal](script-long-joined-strings-differ.md)
- [What a script imported with * inherited from Object](script-namespace-inherits-object.md)
- [In a script, a negative bigint and a negative number compared the wrong way round](script-negative-bigint-compares-backwards.md)
- [A script's add past 2^53 was made although it threw](script-overflow-commits-when-caught.md)
- [A script's `put` acknowledged values that it couldn't read back](script-put-keeps-unreadable-values.md)
- [A script's case can't use a function that another declares](script-case-misses-function.md)
- [Scripts ran in sloppy mode](script-runs-in-sloppy-mode.md)
- [A script's scan altered keys that weren't UTF-8](script-scan-mangles-go-keys.md)
- [A script's scan visited a key that the call had deleted](script-scan-shows-deleted-key.md)
- [A script with a const enum no longer loaded](script-const-enum-fails-to-load.md)
- [Keeping names broke functions that were used above their declaration](script-kept-names-break-hoisted-functions.md)
- [A stricter `put` ran out of fuel on a large value](script-with-tojson-runs-out-of-fuel.md)
- [A second box takes the name of one that is only cut off](second-box-takes-a-cut-off-name.md)
- [A second box took a name from one that answered](second-box-with-same-address-wins.md)
- [TypeScript's watches froze on a second dead socket](second-dead-socket-is-excused.md)
- [A second drain never ended](second-drain-never-ends.md)
- [The simulator's seeds missed a migration that runs twice, and a key that comes back](seeds-miss-slow-runs.md)
- [Go's `select` chose alike in every call](select-chooses-alike.md)
- [A second call to an unborn shard deposed its first owner](shard-birth-deposes-its-owner.md)
- [An edge that had missed two removals ended directory shards](shard-born-on-removed-regionals.md)
- [Players who put one key were locked out of a cut-off site](shared-key-locks-players-out-of-cut-off-site.md)
- [Short-lived request records refused late calls, and lost local writes](short-lived-records-refuse-late-calls.md)
- [Silent connections kept peers out](silent-connections-keep-peers-out.md)
- [A WebSocket was closed while it sent a large argument](socket-cuts-slow-upload.md)
- [A slow half of the clocks still took the date back after some restarts](slow-half-wins-after-restarts.md)
- [Sockets with no token kept players out](tokenless-sockets-keep-players-out.md)
- [One player's idle connections kept all others out](idle-connections-keep-players-out.md)
- [One silent shard left a partial backup empty](silent-shard-empties-backup.md)
- [Over a slow tunnel, commands took their node for silent](slow-link-is-taken-for-silent-node.md)
- [A message that passed the time limit was never counted as failed](slow-message-blocks-its-pair-unlisted.md)
- [Large calls over WebSockets took a node past its memory](socket-uploads-pass-memory-budget.md)
- [Sockets and tokens strayed from their standards in small ways](sockets-and-tokens-stray-from-standards.md)
- [A dropped voter's campaigns stop a group whose new voters are all up](stale-candidate-blocks-booted-voters.md)
- [A machine's stale watermark passed an old copy for whole, and a saved write was lost](stale-watermark-passes-old-copy.md)
- [A stalled game server got everyone's large results refused](stalled-backend-blocks-large-answers.md)
- [One function's stalled writes made a node refuse every causal write](stalled-writes-block-all-causal-writes.md)
- [A watch with no room ran again every 10 ms](starved-watch-spins.md)
- [One edge could make every node set its disk aside](stolen-edge-empties-every-node.md)
- [One call of an edge could leave the root with no owner for good](stolen-edge-leaves-root-without-owner.md)
- [A stolen edge can read or change any group (open)](stolen-edge-reaches-any-group.md)
- [A bounded read with no time from its caller could be too old](stopped-clock-serves-stale-read.md)
- [A restore that another had stopped still deployed its code](stopped-restore-deploys-after-the-next.md)
- [A stopped restore's delete could pass the next restore's barrier](late-restore-delete-passes-barrier.md)
- [Writes that the second release left late could be merged wrongly](stored-late-writes-merge-wrongly.md)
- [A node whose loop hung with its disk kept its clients waiting](stuck-loop-answers-nothing.md)
- [Messages to a group that was out starved a node's others](stuck-messages-starve-the-others.md)
- [A successor sometimes passed a call on to the owner that was out](successor-ignores-verdict.md)
- [A write in flight made a takeover miss 50 ms](write-in-flight-slows-takeover.md)
- [A takeover was reported to have stalled for 28.7 s](takeover-stall-counts-own-pause.md)
- [A move was reported to have stalled for 2.5 s](move-stall-counts-session-wait.md)
- [A test took it for granted that a group is born on three regionals](test-assumed-three-regionals.md)
- [One large write that timed out blocked all later writes to its group](timed-out-large-write-blocks-group.md)
- [A timer or a retry slept after a clock that was ahead](timer-sleeps-after-wrong-clock.md)
- [A strict group's time went back after the cluster's clock had gone ahead](time-goes-back-after-jump-ahead.md)
- [A timer starved behind a repeating one](timer-starves-behind-repeating-timer.md)
- [A timer rang ten seconds late behind keys that had ended](timer-waits-behind-ended-keys.md)
- [Timers with large arguments that fell due together took a node past its memory](timers-due-together-pass-memory.md)
- [A token's check outlasted the call's timeout](token-check-outlasts-timeout.md)
- [In Go, minting a name failed if the token ended meanwhile](token-ends-while-name-is-minted.md)
- [WebSockets with no token took a node past its memory](tokenless-sockets-fill-a-node.md)
- [A first-release store with a torn manifest was set aside](torn-manifest-of-first-release.md)
- [Some traces' times were misread](trace-times-misread-silently.md)
- [The simulator took two disks from a group of three](two-bad-disks-were-a-majority.md)
- [Two removals at once stopped all births](two-drains-stop-births.md)
- [Two copied folders lost a group that was born after the copies](two-old-folders-lose-newborn.md)
- [Two old volumes lost an acknowledged write](two-old-volumes-lose-write.md)
- [Two removals ended groups whose first call had timed out](two-removes-kill-unborn-groups.md)
- [Removing two drained edges lost saved causal writes](two-removes-lose-saved-causal-writes.md)
- [Added sessions piled up until the TypeScript client could not call the group](typescript-added-sessions-wedge-group.md)
- [The TypeScript client went back in time after a refusal](typescript-goes-back-after-refusal.md)
- [Large messages, or many, hid a change of address](typescript-large-watch-misses-address-change.md)
- [A slow upload never ended behind a proxy that holds messages](upload-never-ends-behind-proxy.md)
- [The TypeScript client never completed a call that took a second to carry](typescript-long-call-never-completes.md)
- [A number past 2^53 arrived as a bigint of another value](typescript-number-arrives-as-other-bigint.md)
- [The TypeScript client sent null as {}](typescript-sends-null-as-object.md)
- [The TypeScript client threw at a result with a repeated key](typescript-throws-at-repeated-key.md)
- [A TypeScript watch froze when its link slowed](typescript-watch-freezes-when-link-slows.md)
- [A first call that was answered "not applied" made its group](unapplied-first-call-creates-group.md)
- [A message that a restore had undone ran again](undone-message-runs-after-restore.md)
- [A write that a restore had undone ran again](undone-write-runs-after-restore.md)
- [A call from an unlisted origin ran](unlisted-origin-calls-over-http.md)
- [An unread answer closed a socket at its next upload](unread-answer-ends-upload.md)
- [Writes that close reported came without their session](unsaved-writes-lose-their-session.md)
- [A write that could not be settled could land behind later ones](unsettled-write-lands-last.md)
- [`--unsure keep` skipped a migration that can't have run](unsure-keep-skips-later-migration.md)
- [`up` never resumed a cluster with a revoked edge](up-hangs-after-revoke.md)
- [An upgraded cluster was up before its samples were](up-is-ready-before-its-samples.md)
- [Clean stops far apart, or by the second release, stop a group beside an outage (open)](upgrade-beside-outage-stops-groups.md)
- [The upgrade migrated groups that the first release had restored](upgrade-migrates-restored-groups.md)
- [Messages that waited for a migration starved other senders](waiting-messages-starve-a-sound-receiver.md)
- [A TypeScript write that waited in vain reported another call's refusal](waiting-write-gets-anothers-refusal.md)
- [A watch froze after the stop of a node that was neither its entry nor its owner](watch-answered-through-stopped-node.md)
- [A watch froze while its entry's domain was cut off](watch-freezes-when-domain-is-cut-off.md)
- [A causal watch went on giving results without its client's own write](watch-lacks-own-writes.md)
- [A watch showed nothing for 9 s at a deposed owner](watch-lags-behind-deposed-owner.md)
- [A watch missed a deploy if its group moved just after it](watch-misses-deploy-after-move.md)
- [A watch showed the old code's result for 9 s after a deploy](watch-shows-old-code.md)
- [A watch stepped back with no mark](watch-steps-back-unmarked.md)
- [A watch at a cut-off site showed a key for 10 s after its end](cut-off-watch-shows-ended-key.md)
- [A watched causal group that nobody had written was migrated](watched-empty-causal-group-migrates.md)
- [A cut-off site refused the clients that watched its group](watcher-outruns-its-site.md)
- [One write to a much-watched group took a node past its memory](watchers-pass-memory-budget.md)
- [A connection that a proxy had wedged was kept for good](wedged-connection-is-kept.md)
- [Recursion with wide frames ran far past the stack's limit](wide-frames-pass-stack-limit.md)
- [After an app woke, moves and minted names failed as unauthenticated](woken-app-fails-unauthenticated.md)
- [A node never used a seed that it hadn't met](working-seed-is-never-used.md)
- [A causal write could build on a run that didn't count](write-builds-on-a-skipped-run.md)
- [One wrong checksum at an owner reached every replica](wrong-checksum-reaches-every-replica.md)
- [A damaged seat of an idle group with a minted name was never copied again](emptied-birth-seat-stays-empty.md)
- [Wrong clocks on most regionals removed keys for good](wrong-clocks-end-keys.md)
- [A feed's shard with no quorum filled up, and wedged its regional](feed-shard-fills-without-quorum.md)
- [A restore in place lost what ended groups had held](restore-drops-ended-groups.md)
- [A function that an old regional had deployed never got its feed](old-regional-drops-feed.md)
