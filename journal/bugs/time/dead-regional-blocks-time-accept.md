# A dead regional blocked `time accept` after a long power cut

**Found by** an independent tester (a model), working on time. It came with [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md).

**How it showed.** Every machine was down for over ten minutes, without `--trust-disk`, and one regional of three stayed dead. `time accept` failed. So calls that needed the time were refused everywhere, even in groups that had all their voters.

**Cause.** The command wrote a setting at the root, whose booted voters can't vote until they have heard from the third.

**Fix.** A regional that is waiting for an operator begins the next generation itself. Its answers to probes spread that, and each node stores it with its floor.

**Wrong guesses.** We had thought that this needed a new message. And the first fix passed its story but not the tester's script: the API reads the root before any operator's request, to check the token. This request now goes on if that fails, but only at a regional that is waiting for it.

**Tests.** The story "the clocks are accepted after a long power cut, beside a regional that stays dead", with its mutant, and `TestClocksAreAcceptedWithoutTheRootOnlyWhileTheClusterWaitsForThat`.

**Cost.** With no root the command takes 5 s longer, and its token is checked by what the regionals that are back have heard. A rotation that none of them had stored as news when the power failed doesn't stop it.
