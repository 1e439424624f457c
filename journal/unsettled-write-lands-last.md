# A write that could not be settled could land behind later ones

**Found by** the developers (models), who had listed it as not promised.

**How it showed.** It was read in the code. A write of unknown outcome lost its place if the attempt to settle it got `session_lost`, 403 or 404. So did the lost attempt of a method's first read, which a deploy may turn into a write.

**Cause.** Settling meant sending the same call again, so whatever barred the call barred its settling, and the client went on.

**Fix.** A *call-off* is a given-up call that never runs, in a causal group too: the owner fences it off and waits for the sites, or answers `conflict` if the write has run. So it needs no argument and no session, and goes under the method of the write that waits for it. If that method is barred, that write fails and the call-off keeps its place. Strict and bounded groups are always settled so.

**Test.** `TestAWriteThatCannotBeSentAgainIsCalledOff`, `TestABarredCallOffFailsOnlyTheWriteThatLentItsMethod`, `TestTheLostAttemptOfAFirstReadIsCalledOff`, the same scenes in TypeScript, and the simulator's stories "a causal write is called off".

**Still open:** the first read of a causal group. Calling its lost attempt off would wait for every site, among them the one whose silence caused the hedge, and so stop the player's writes in each ordinary outage. Sending every first call as a read would carry each method's first argument twice.

**Cost.** The order's field *given up* has a new value, 2. The first write after a hedged first read takes one more round trip.
