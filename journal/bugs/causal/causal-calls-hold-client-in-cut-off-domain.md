# Presence traffic held strict calls in a domain that was cut off

**Found by** an independent tester (a model), working on the clients.

**How it showed.** With 30 causal reads a second beside them, nearly all of a player's grants failed with `no_quorum`. The third entry was never tried. Over plain HTTP, a write once waited 20 s on one dead connection.

**Cause.** A call was hedged only if its entry had said nothing at all. Each causal answer also cleared the suspicion that a failure had left, and slow `local` answers raised the usual round trip.

**Fix.** A call that has waited a second is hedged whatever else its entry answers, and whatever is said of the next. Causal answers clear no entry, and `local` ones don't count as round trips.

**Test.** `TestCausalAnswersHoldNoCallInACutOffDomain`, and "causal answers hold no call there" in TypeScript.

**Cost.** A call that is slow for another reason is sent up to twice more, within the budget for hedges.
