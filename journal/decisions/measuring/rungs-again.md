# Up the rungs, with lanes on threads

No release has been played on many machines since presence lost its second round, edges stopped pacing, and lanes took their own threads.

## A district, one edge a machine

**The question.** Do real boxes stall briefly or for long, and together or apart? Only long and independent stalls would justify a second entry for each call.
And how far is the district from what such machines allow? On one machine all nodes stall together, so it can't say.
