# A crowd's first calls jammed the directory

**Found by** an independent tester (a model), working on the system's limits.

**How it showed.** Regionals that bore 600 groups a second for 100 callers bore 30 for 3,000. The rest timed out, and each answer cost the regionals 60 calls.

**Cause.** Births and lookups skipped the intake, as if they were work already begun. So none was refused, or dropped when its caller had gone, and the regionals' strain didn't show the queue. Entries repeated them freely, and clients hedged.

**Fix.** They pass the regional's intake, with what is left of their caller's time. A refusal is passed on to a player whose call has no other route, with its time to come back. Other work waits that time out. An entry stops repeating a lookup once its call has ended, if both are in one lane.

**Test.** `TestADirectoryThatIsOutrunGoesOnBearingAndRefusesTheRest`. On real nodes the 3,000 callers then got 990 births a second, at 3 calls each.

**Cost.** A first call, or one with no route, may get `overloaded` from a regional. Refusals take a regional's time too: in the simulator, callers who ignore them and offer ten times the usual rate get two thirds of it.
