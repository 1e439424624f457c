# A causal write may build on a run that doesn't count

**Found by** a developer (a model), looking for the mirror of [a lost take](retried-take-loses-saved-adds.md).

**How it shows.** One call moves 5 from a pot to a bank, at one site. Its repeat runs at another, sees an empty pot, and commits first. Before the first site hears of that, a second call there moves the bank's 5 to a purse. The pot ends with 5, and so does the purse. The second call could as well have sent the 5 in a message.

If the counted run saw *more*, the first site may take those adds again. That is two takes at two sites, which [both get the pot](causal-deletes.md).

**Cause.** A site shows its own run of a request at once, and only one run counts.

**No fix.** Cut the two sites off from each other. Each must take the request, since neither can tell whether the other has it, and the two runs may differ. Each must then take a later write that has read its own run. Both of those are saved, so both must count, and only one of the two runs may. So one of them rests on a run that never happened.

| considered | against it |
| --- | --- |
| Run the later writes again at the owner | Their answers have been given, and a spool holds effects, not arguments |
| The later delete subtracts what it had counted | The sum is kept, but a deleted counter goes below zero, and it does nothing for a call that only reads the bank |
| Each write waits until the earlier ones with callers' IDs have committed | Nearly every write then takes a trip to the owner, and a cut-off site takes one |
| A repeat waits for every site's writes | The first attempt may still be on its way to one |

Calls whose effects don't depend on what they read are safe. Value that moves between keys belongs in a strict or a bounded group.

**Test.** `TestNoWriteSpendsWhatOnlyASkippedRunGaveIt` in `state` is expected to fail.
