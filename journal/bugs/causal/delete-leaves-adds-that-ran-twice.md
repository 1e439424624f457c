# A delete beside more than 64 repeated adds left some that it had seen

**Found by** a review (by a model) of what the docs admitted.

**How it showed.** The docs admitted it. A model of four sites with 450 adds, each run at up to three, ends with a wrong count.

**Cause.** A counter kept at most 64 echoes of adds that another site had seen early. Past that it joined them roughly, or dropped them.

**Fix.** There is no limit. A record keeps the share's running total and the distance to its previous add, so adjoining echoes join exactly, and a cut through the middle of one can trim it. An echo that hasn't been taken goes once its own site has seen it.

**Test.** `TestADeleteTakesExactlyTheRepeatsThatItHadSeen` in `state`.

**Cost.** Repeats that don't adjoin take about 15 bytes each in the counter, for half a minute or so. Each add to that counter reads them all meanwhile.
