# What is left of streams

## The problem

Up to the fifth release a site could run any write, log it in its stream, and answer `local`; a far site could answer `yes` once its buddies held the write. The owner merged those logs, ran some writes again, and kept tallies and expired values for them. That took 5,400 lines. It caused all seven listed wrong answers and six of the listed losses, and made migrations, deletes, imports and backups wait for sites.

[Sheets](sheet-model.md) replace it. But disks still hold logs, groups still record streams, tokens still name positions in them, and during a rolling upgrade nodes of that release go on writing. None of their acknowledged writes may vanish.

## Options

Only the last was built, so the other sizes are estimates. It took 6,350 lines out of the node, and put 1,290 in, some of them only moved.

| option | lines | why not |
| --- | --- | --- |
| Keep the whole merge for one more release | about 3,000 | Its bugs stay, and so does its code in every call's path |
| Keep every leftover write for an operator | about 400 | One pending add in a stopped cluster, or a minute of presence at a cut-off site, would need an operator |
| Seal every stream when a new owner first sees it, and let only new owners merge past the seal | about 600 | A live site of the old release fails its unanswered writes when its stream vanishes, so the upgrade would fail calls |
| **Merge what plainly fits, with no second run, and keep the rest** | 960, about a third of them decoders | |

## The rules

A node that holds a log pushes it to the owner, and drops a write only on the owner's word (`leftover`). It answers an owner's request for its last word, and ignores a request to be a buddy: the old site then waits for the commit. An owner opens no stream, and asks each open one to end when any site renews.

The owner merges a stream in order, and skips the requests that it has recorded. It seals the stream at the first write that may not fit, and keeps that one and all after it, since they may rest on it. A session that names one of them gets `session_lost`.

| a write doesn't fit if | or else |
| --- | --- |
| It changes a key that has since been stamped | A tester saw it replace a later put that was answered `yes`. Any stamp beats a write that has none |
| It puts or deletes a counter | It would take adds that its site never saw |
| It puts a number that had an end, or gives it one | It may prolong a counter that has since expired, without that counter's adds |
| It adds to text, to a counter with another end, or past 64 bits | The add would be dropped, or end at the wrong time |
| It has read, after a repeat whose two runs may differ | It may spend what only the skipped run gave it |
| Another call has its ID, or a fence has | Its client was told otherwise |
| The group may have forgotten its ID | It may count twice. An open stream holds back up to 200,000 records, as it did |
| A migration, an import or a patch has come between | Its effects are in other terms. Those changes seal all streams, and wait for none |

## Beside the old release

An old node may own the group next, and merges by tallies. It takes a count with no tally to have been seen by every site, so a site's late delete would take a new owner's adds. So at cluster version 7 adds are still tallied. It also relies on retained values. In place of retaining any, a new owner seals the streams when a tallied counter with an end goes.

An old site may take back a write that it has forwarded, and run it itself. So an owner still honours the expiry and the pending position that such a site sends. Both go with version 7.

## What it costs

- A write with no request ID at a far site waits for its owner, as the clients' writes always did.
- The second release's writes from before a migration were translated. They are now kept, and listed by their changes.
- Leftover writes keep the weaker promise that they were made under: of two puts the later merge wins, and two sides may both have spent one count. Their ends are not put off if their site's time had lagged.
- A backup doesn't ask for leftover writes. One taken while a far site of the old release is writing may lack its last moments.

## Wrong guesses

- We took the opening of a stream to be pure cost. But its commit delayed a new site's snapshot until the site's first write was in it. Without that, a fifth of plain first calls took another round trip and were late (`TestACausalGroupTravelsWithItsFewWriters`: 100% on time, then 79.5%). Serving the subscription later in its turn changed nothing, since calls wait in the intake. Such a site now asks for a quorum's word, which takes as long (100% and 99.2%).
- The tallies could tell exactly which deletes are safe. That needs tallies for good, to spare an operator one retry in an upgrade.

## Tests

The stories in `copies_leftovers_test.go` start from disks that the fifth release's simulator wrote. `TestALeftoverWriteIsMergedOnlyIfItFits` has the rules. `TestEarlierReleasesOpenWhole` and `TestWritesAtSitesOfTheLastReleaseOutliveARollingUpgrade` run that release's own program. `TestACutOffSiteTakesNoWriteThatCouldGoWrong` demands a refusal for each of the old bugs.
