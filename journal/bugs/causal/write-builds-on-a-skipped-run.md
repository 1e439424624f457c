# A causal write could build on a run that didn't count

**Found by** a developer (a model), looking for the mirror of [a lost take](retried-take-loses-saved-adds.md).

**How it shows.** One call moves 5 from a pot to a bank, at one site. Its repeat runs at another, sees an empty pot, and commits first. Before the first site hears of that, a second call there moves the bank's 5 to a purse. The pot ends with 5, and so does the purse. The second call could as well have sent the 5 in a message.

If the counted run saw *more*, the first site may take those adds again. That is two takes at two sites, which [both get the pot](../../decisions/bounded-and-causal/causal-deletes.md).

**Cause.** A site shows its own run of a request at once, and only one run counts.

**We first held that there was no fix.** Two cut-off sites must each take the request, and then a later write that has read its own run. If both of those are saved, one rests on a run that never happened.
But the proof needs them to be *saved*. A write that has read a pending one is now only ever `local`, and its result was never promised.

**Fix.** A spooled write keeps its call, its time and its seed, and how far its site's copy held the stream. Once the merge has skipped a write that read, the stream is *doubted* up to that position.
The owner runs again each later write that read while a doubted one was pending, and that is then doubted too. One that is now refused is [kept](../../decisions/bounded-and-causal/kept-writes.md).

| choice | why |
| --- | --- |
| The code, time and seed of the first run | The two runs differ only by the state. A later version may lack the method, and no migration commits while a stream is open |
| A write that changed nothing stays so | A seed ran a `cas` again that had been answered "not swapped", and it swapped |
| 64 runs to a commit | A long cut leaves thousands, and other groups' calls wait for the turn |
| A counter that the first run took from is shown without the adds that it hadn't seen | See below |

**What we got wrong.** The first draft ran the call on the owner's state as it was. A take then took adds from the other side of the cut, and its client, which had been told a smaller count, never heard of them.
Two of 600 seeds and one story showed it. The second run now sees, and takes, only the adds that the first could have seen.

We also trusted every blind run, since all its runs are alike. A tester put a deploy between the two: the site's old code gave what the owner's new code didn't, and a later write spent it. A skipped run is now doubted unless it is blind and of the same version as the one that counts.

| also considered | against it |
| --- | --- |
| The later delete subtracts what it had counted | The sum is kept, but a deleted counter goes below zero, and it does nothing for a call that only reads the bank |
| Each write waits until the earlier ones with callers' IDs have committed | A cut-off site would take one write |
| A repeat waits for every site's writes | The first attempt may still be on its way to one |
| Doubt a run only if its effects differ from those that count | Every record would need a digest of its effects |

The spools of the first three releases hold no calls, and merge as they did.

**Test.** The stories "writes spend what only a skipped run gave them", "a write spends what a blind run gave it, which was repeated under other code" and "a take runs again beside an add that its site never saw", and `TestNoWriteSpendsWhatOnlyASkippedRunGaveIt`, which plays 500 seeds.
