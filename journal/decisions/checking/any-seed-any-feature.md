# Any seed may draw any feature

**Problem.** Most bugs lie where two features meet, but a seed's number chose its features. Thirteen had a range of their own, or came only with one that had. The seven endings went by remainders, and a seed had one, or config, stages and attendance together.
So in seeds 1001 to 4000, which CI plays, 8 of the 210 pairs of these 21 features met, by reading the rules. Those seeds had no feed, request or local key at all. Messages, timers, deploys, moves, removals, skewed clocks and mixed versions were already drawn freely.

**Decision.** One table, `features.go`, gives each feature a chance, and a seed draws each from a stream of its own. A range now only forces its feature. The endings come in any order, at about their old rates. 188 pairs meet, and a test counts them.

| option | why not |
| --- | --- |
| A new range for mixed seeds | One more special case, and CI's seeds would still have no feed |
| Every feature in every seed | Several times the cost, and each fault becomes rare |
| Endings side by side | Each judge bounds its waits by its own faults. They would all have to be loosened |

Endings that follow each other share only what they leave behind, such as a barrier or a cluster that has accepted a loss. So the likeliest pairs were also joined directly:

- With feeds, the groups of every ending but config's have one, which is held to their dumps.
- A club is restored while members come and go and it moves, and nobody may join or leave while it is closed. Its clocks may step.
- A ladder's group is restored from before its migrations, and a twin's amid a staged release.
- A restore's groups move between its imports.
- Life spans also run with clocks whose rates are off, and feeds with mixed versions. Both were left out, and neither judge needed a change.

**What stays apart,** 22 pairs:

| pairs | why |
| --- | --- |
| Frozen clocks or recoveries, with each other and with nine features of the clients' play | They take that play's place. Its judge allows no lost write, and no time that stands still. They meet all endings, and recoveries mint their own names |
| Two bad disks with local keys | A causal write is saved on two disks |
| Two bad disks with trusted disks | A trusted disk never goes back |
| Slips with a pursued upgrade | Slips left out upgrades before, and it was not tried |

The old release has no complete feeds, so those need a seed with no upgrade. A watch's cursor belongs to the adapters, which the simulator doesn't run.

**Result.** Seeds 1001 to 4000 simulate 57 s each, as a sample of 60 did before (58 s). The first 2,211 had 315 endings with feeds, and 71 restores of clubs, 129 of ladders and 78 amid a stage.

No loss or wrong answer was found. Every failure was the simulator's own:

- Its history didn't record a restore or an accepted loss, after which a new group's feed rightly begins at a high version.
- A club's member whose entry restarted just as it called went on reporting to the dead process.
- Places named no reader for a complete feed, and some plays assumed that the usual faults had begun.

A lead from earlier seeds did show [a handoff that overtook a write](../../bugs/serving/handoff-overtakes-last-write.md).
