# After a hedged delete, the site's next delete destroyed adds that it never counted

**Found by** an independent tester (a model), checking a record of clients' requests on slow links.

**How it showed.** A causal method counts a pot, deletes it, and adds the count to a bank. At one site it took 5. Its hedge ran at another, saw 0, and committed first. The first site then added 2 and took 2. Of 7, the pot had 0 and the bank 2. There was no fault.

**Cause.** The first site's run was skipped as a repeat, so the 5 stayed in the pot. But the site's next call ran on a view in which they were gone, and a delete took every add that its site *knew of*, whether its view showed it or not.

**Fix.** A delete takes exactly the adds that its view showed.

- Merging a skipped run marks the adds that it would have removed as *hidden* from its site, until the version that the counted run made. That goes for a delete, a put of a number or of text, and an `AddFor` that gave a counter its end, once that end has come.
- Each delete carries the version of its site's copy. If that is older than a mark, the site still believed in its own run, and the delete leaves those adds. They show again once the site hears of the other run.
- Old totals used to be dropped into the part of the count that any delete takes. They are now joined in one total, which can be hidden too.

A skipped run's adds were [already seen to](retried-add-survives-own-delete.md). Its messages and timers are dropped whole, and the merge of a later write doesn't rest on them. What a later *call* makes of a skipped run is [another matter](write-builds-on-a-skipped-run.md).

**Test.** In `state`: `TestADeleteTakesExactlyWhatItCountedWhenRunsAreSkipped` gives each add a bit, runs any request at several nodes, and compares the count with a set after every step. It failed at its first seed before the fix, and passed 3,000 after; the suite plays 400. `TestWhatASkippedRunHidOutlastsTheNextDelete` has each kind of effect, and `TestADeleteThatAReleaseSpooled…` the releases' bytes.

**What we got wrong.** [The first design](../../decisions/bounded-and-causal/causal-deletes.md) chose this on purpose, so that a second delete would clear what a skipped one had left. Its model never sent a delete twice, and the simulator's checker only bounds a pot.

| considered | against it |
| --- | --- |
| A delete waits for its site's earlier deletes of that key to commit | It can't at a site that is cut off |
| Apply the skipped delete, and add the amount again | Another site's delete that had counted those adds would leave them |
| Hide a put's number too | A skipped put of 10 and then a put of 20 would make 30 |

**Cost.** A few bytes in each delete, about 20 in a counter with old totals, and about 30 for each mark until its site has seen it. A put of text at a site reads its key once more. A repeat in a causal group now gives the version at which the write committed.

A delete that an earlier release spooled has no version, so it leaves all that is marked, even if its site had heard of the other run. What a release had dropped from a tally, or an import has stored, counts as put, and any delete takes it.
