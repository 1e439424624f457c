# A write that could not be settled could land behind later ones

**Found by** the developers (models), who had listed it as not promised.

**How it showed.** It was read in the code. A write of unknown outcome lost its place if the attempt to settle it got `session_lost`, 403 or 404.

**Cause.** Settling meant sending the same call again, so whatever barred the call barred its settling, and the client went on.

**Fix.** A *call-off* is a given-up call that never runs, in a causal group too: the owner fences it off and waits for the sites, or answers `conflict` if the write has run. So it needs no argument and no session, and goes under the method of the write that waits for it. If that method is barred, that write fails and the call-off keeps its place. Strict and bounded groups are always settled so.

**Test.** `TestAWriteThatCannotBeSentAgainIsCalledOff`, `TestABarredCallOffFailsOnlyTheWriteThatLentItsMethod`, the same scenes in TypeScript, and the simulator's stories "a causal write is called off".

**Cost.** The order's field *given up* has a new value, 2.
