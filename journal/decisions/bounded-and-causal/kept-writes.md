# A causal write that can't be merged rightly is kept

## The problem

In four cases an owner held an acknowledged write, and could only guess or drop it. Each had an entry that said "no fix", and each proof assumed that those were the only two choices.

| case | it used to be |
| --- | --- |
| [It runs again, and is refused](../../bugs/causal/write-builds-on-a-skipped-run.md) | applied as its site had run it |
| [The second release left it behind a migration](../../bugs/causal/stored-late-writes-merge-wrongly.md) | merged by a difference that might be wrong |
| [Its site's disk was retired, and then came back](../../bugs/security/second-box-takes-a-cut-off-name.md) | set aside with the disk |
| Its site was out for hours | merged, but only because the group forgot no request meanwhile. At 8 million it refused all writes |

Failed messages already had a third choice: the group keeps them, and an operator lists, retries or discards them.

## The design

A kept write is two of the group's keys, so it moves, and is in every export and backup. One holds its call, under its stream and position, which is the order of a retry. The other finds it by its request.
Nothing retries it but an operator who names it, or says `--writes`: it may undo later writes, or repeat a request that the group has forgotten.

**The last three cases are one.** The stream is sealed where it stands, as it is after a lost disk. Whatever a holder brings beyond that end is kept, unless its request has a record.
Sessions that had seen those writes get `session_lost`, and their clients send their `local` ones again.

| option | against it |
| --- | --- |
| Keep only the doubtful write, and merge those after it | They may rest on it. A session would miss its own write, and not be told |
| Hold the stream up, as a failing migration does | The writes stay on the site's disk, are in no backup, and the stream stops deletes and restores |
| **Seal the stream, and keep the rest** | The last writes of a long cut wait for an operator too, though they could have been merged |

A write that is refused when it runs again ends no stream. All later ones that could have read it run again too, so no effect is computed from it. Its later blind writes stand, and [its session is told](../../bugs/causal/refused-write-goes-untold.md). To end the stream there would set aside a whole site's writes for one refusal, which is an ordinary result.

**A request that commits drops its kept write.** A client may send it again. We first meant to look for its record at the retry, but a record lasts ten minutes, and a kept write until somebody looks.
A fence under the ID would also do, but would refuse the very call that mends the loss.

**The end of a stream records how far it has been kept.** Without that, a second holder, or the same old folder started twice, brings back what an operator has discarded.

**A site that is out pins 200,000 records**, which is about 20 MB. The group's count alone won't do: IDs that aren't UUIDs are never forgotten, so a group with many would pin nothing.
The stream therefore notes the group's version when its site last reported. Past the limit it notes the age of the youngest record that went. A write is in doubt only if it ran on an older state, and its ID is behind the horizon.
A site's buddies push after 3 s of its silence, so their writes are merged long before.

## What we got wrong

- A spool that held the call beside the effects held a large value twice. A story that bounds a site's traffic at three times its writes measured 3.5. A value that came in the argument is now cut out of it.
- A repeat among the second release's late writes was dropped with no trace. The kept delete after it then made no difference to the former values, and its retry did nothing, silently. Repeats now go into those values.

## Evidence

The stories in `sim/kept_test.go` and `sim/storedlate_test.go`, each rule with a mutant. `TestASiteThatIsOutPinsABoundedNumberOfRecords` makes 300,000 writes. `e2e/kept_test.go` lists, moves, backs up, restores, retries and discards kept writes on real processes.
