# Journal

Each entry records one design decision: the problem, the options with their figures, the choice, and the wrong guesses. An entry describes the code as it was when it was written, in the words of that time, which [the glossary](../docs/glossary.md) maps to today's.
[The docs](../README.md#docs) describe today's, and [experiments/](../experiments) keeps the designs that lost.

## Consensus

- [The ordered core: no adoption, whole headers, and snapshots without a frozen view](ordered-core.md)
- [etcd's raft, one instance a group, against the core](raft-per-group.md)
- [A write waits for one sync, not three](one-sync.md)
- [A read that brings its own vote](assent.md)
- [A hedge in place of the spare follower](nearest-quorum.md)
- [Bounded writes from far away](far-bounded-writes.md)
- [A fork is patched](patches.md)
- [Splitting the mesh, and taking the decisions out of the replica](node-parts.md)

## Outages and restarts

- [Verdicts, eager takeovers, and the storm that they started](failure-detection.md)
- [A pulse from a busy edge to its standby](quick-verdicts.md)
- [Takeover by promises alone, and the way back](takeover.md)
- [Electing a group when it is called](bids.md)
- [A busy cell's outage, and which voters bear it](busy-outage.md)
- [What is left of an outage, and what a fence would buy](outage-account.md)
- [A restart beside an outage](restarts.md)
- [Three voters, one out and one killed](watermark.md)
- [What a stopping node hands over](handing-over.md)
- [How a client gets round its own entry](client-outages.md)
- [A removal that failed, and happened anyway](late-removals.md)
- [One box to a name](one-box-a-name.md)

## Slow nodes and bad links

- [A spare beside a slow peer](slow-peers.md)
- [A slow edge sends its clients next door](diverting.md)
- [Both lanes, while packets are being lost](lost-packets.md)
- [Three things that were up, and no use](half-broken.md)

## Old and damaged disks

- [Exposing an old copy of a disk](old-disks.md)
- [Two disks that go back together](two-old-disks.md)
- [A store that knows what it has lost](damaged-stores.md)
- [Checking a replica against its stamp](checksums.md)
- [A slow scrub for seats that were never told](needless-seats.md)
- [Repair at full size](repair-at-size.md)

## Bounded and causal groups

- [Which bounded groups get a copy, and which reads it may answer](bounded-copies.md)
- [Bounded reads when the monotonic clock misses time](stopped-clocks.md)
- [A wrong wall clock expired keys](wrong-clocks.md)
- [A causal write waits for two disks, and hurries no others](causal-writes.md)
- [A causal write is saved or refused, and a session is told what it has lost](lost-writes.md)
- [A resent write stands in for the first](resent-writes.md)
- [A causal delete takes only the adds that it had seen](causal-deletes.md)
- [Old code's causal writes go through the migration](late-writes.md)
- [A counter is an integer, and has an end](counters.md)
- [A sum past 64 bits](wide-counters.md)

## Finding and moving groups

- [A birth is one insert](birth.md)
- [A bulk load](bulk-load.md)
- [Minted names](minted-names.md)
- [A name that has lost its disks is born elsewhere](lapsed-names.md)
- [Every edge knows its metro's owners](finding-a-group.md)
- [A player who turns up brings its groups](turning-up.md)
- [When a group moves](when-to-move.md)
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

## The cost of a call

- [Why a call at 500/s costs fifteen times one at saturation](cold-calls.md)
- [What a call costs inside the nodes](call-budget.md)
- [Where a saturated cluster's time goes](saturation.md)
- [One loop, and a crew for the other cores](all-cores.md)
- [One wake-up for each event](wake-ups.md)
- [What a wake-up costs, and how to wait](one-poller.md)
- [No goroutine for a client's connection](idle-sockets.md)
- [Paced turns, while calls have time to spare](paced-turns.md)
- [Who writes a call's answer](answering-clients.md)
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
- [Making ordinary TypeScript fast](script-runtime.md)
- [A hundred modules on one edge](many-modules.md)
- [Sharing the turns and the workers](long-calls.md)
- [Why Go's calls were later than TypeScript's](late-lists.md)
- [The same limits on every node](same-limits.md)
- [Ranking and searching in the host](ranked-reads.md)

## Messages and backups

- [A failed message stays with its sender](failed-messages.md)
- [Forgetting a sender safely](message-counts.md)
- [A backup is a list of exports](backup.md)
- [Backups in bulk](bulk-backups.md)
- [A list waits for the nodes that may hide a newborn](waiting-lists.md)
- [An archive comes in parts, and an import rolls forward](archives-in-parts.md)
- [What a restore must turn back, and what it must not](turning-back.md)
- [What can't be known of a migration, and what was hidden](first-backups.md)

## Clients and tokens

- [The TypeScript client](typescript-client.md)
- [Keeping one client's writes in order](write-order.md)
- [Order across sites and deploys](calling-off.md)
- [What a client does when its past, or its network, is taken away](client-recovery.md)
- [When an entry may say that nothing was applied](applied.md)
- [Watchers share a run](shared-watches.md)
- [Credentials that a stolen edge can't use or undo](credentials.md)
- [Tokens that can do one thing, and end when they should](limited-tokens.md)
- [The console](console.md)
- [Building a raid boss as a new user](raid-boss.md)

## Checking

- [The simulator, and what it found](simulator.md)
- [A checker that copes with hot groups](checker.md)
- [Outside checks: one lost write, and eleven other faults](independent-check.md)
- [Reading the code against what it stands on](library-review.md)
- [What a passing replay proves](replay-evidence.md)
- [One supervisor owns a machine's nodes](local-cluster.md)

## Measuring

- [The baseline](baseline.md)
- [Making the generator no kinder than life](true-measure.md)
- [Keeping the generator's timers out of the latency](replay-timing.md)
- [Where the town's late calls come from](town-accounting.md)
- [Lanternfield's size: it stands, and it is late](scale.md)
- [The first release's figures](first-figures.md)
- [The same district, on hosts of every temper](district-runs.md)
- [What a whole metro showed that a district had hidden](a-crowded-edge.md)
- [A commute at three sizes, simulated](commute-at-size.md)
- [Lanternfield's full size, again](full-size.md)
