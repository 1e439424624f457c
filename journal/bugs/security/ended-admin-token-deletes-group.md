# An ended admin token deleted a group

**Found by** an independent tester (a model), working on tokens and the operator's commands.

**How it showed.** An edge was down during `rotate admin`. As it restarted, the ended token deleted a group through it.

**Cause.** The edge judged the token by its stored credentials.

**Fix.** See [the gate that reads the root](ended-admin-token-takes-cluster-back.md).

**Test.** `TestAnEndedAdminTokenChangesNothingThroughANodeThatIsBehind`.

**Cost.** That of the gate.
