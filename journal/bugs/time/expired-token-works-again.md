# A token that had been refused as expired worked again

**Found by** an independent tester (a model), working on clocks, with real processes.

**How it showed.** The regionals' dates were put back by 5 s. As the edges followed, tokens passed for up to a second after their first 401.

**Cause.** A node slowed by steps back, and made a larger one when its own clock stopped standing for the time.

**Fix.** A node's time stands still instead. The API counts on by itself between turns, so it also keeps the latest time by which it has refused a token.

**Tests.** The story "the time follows the regionals' clocks back", with its mutant, and `TestATokenStaysRefusedUntilAnOperatorPutsTheTimeBack`.

**Cost.** Calls may see the same `Now` for up to a second.
