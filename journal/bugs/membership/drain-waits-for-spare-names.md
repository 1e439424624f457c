# A drain didn't end while players used names that were minted before it

**Found by** an independent tester (a model), on real processes.

**How it showed.** Clients keep spare names for minutes. With ten first calls a second under such names, an edge's drain was not over after 90 s.

**Cause.** A name lapsed only once most of its first seats were draining. Until then its group was born with a seat on the draining node, and repaired afterwards, so the node was never empty for long enough.

**Fix.** A name with a draining seat is treated as one that has lost one of five disks. It is born elsewhere once its seats have said that it is unused, and keeps them if one is silent. The same drain takes 2 s.
To let it lapse outright would have refused its first call beside any outage. The price is a roll call and a trip to the directory, for those names' first calls.

A seat now also refuses an unlisted birth beside a draining node whenever the name was minted, since a mint that began before the drain may end after it.

**Tests.** The stories "a spare name is used while...".
