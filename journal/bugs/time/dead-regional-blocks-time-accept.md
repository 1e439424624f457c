# A dead regional blocks `time accept` after a long power cut

**Open.** Found by an independent tester (a model), working on time. It came with [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md).

**How it shows.** Every machine is down for over ten minutes, without `--trust-disk`, and one regional of three stays dead. `time accept` fails. So calls that need the time are refused everywhere, even in groups that have all their voters.

**Cause.** The command writes a setting at the root, whose booted voters can't vote until they have heard from the third.

**Way out.** Start the dead regional, with an empty folder if its disk is gone, and run the command again.

**Fix to try.** Let the command tell most regionals directly to take their clocks, while they wait for an operator. Going ahead from a floor needs no new generation. It does need a new message between nodes.

**Test.** `TestTheClocksCanBeAcceptedBesideADeadRegional` is expected to fail.
