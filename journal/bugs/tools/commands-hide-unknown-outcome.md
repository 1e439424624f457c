# Commands hid an unknown outcome

**Found by** an independent tester (a model), working on the operator's commands.

**How it showed.** The connection broke as the answer came back. `players`, `conditions`, `credentials`, `revoke` and `rotate` had taken effect, and said only "unavailable".

**Cause.** They sent their changes as reads are sent.

**Fix.** They, and `discard`, use `Change` or `ChangeOnce`. After `rotate admin` the error also names `reset-admin-token`.

**Test.** `TestAChangeWhoseAnswerIsLostSaysThatItsOutcomeIsUnknown` in `e2e`.

**Cost.** None.
