# An ended admin token took the cluster back

**Found by** an independent tester (a model), working on tokens and the operator's commands.

**How it showed.** A regional was down during `rotate admin`. As it restarted, the ended token rotated the admin token there, and that change won at every node.

**Cause.** Every operator's request was judged by the node's own copy of the credentials and the catalog. A node can't know that its copy is old. The new record was then stored blindly, with a later serial.

**Fix.** One gate, in `Server.enter`: each route that needs the admin token reads the root, and then checks the token again. Routes that change nothing and are needed in an outage are exempt by name. A read is old as soon as it ends, so each change also names what it rests on: the record of credentials, a setting's value, or a function's version. The regional that signs a change is sent the root's record, and judges the token by that.

**What didn't work.** The gate first answered 503 whenever it gave up. A move with a short `Tagalong-Timeout-Ms` must end in 504 at that time, so the gate now spends the request's own time.

**Test.** `TestAnEndedAdminTokenChangesNothingThroughANodeThatIsBehind` in `internal/server`, and `TestAGroupsDataNeedsNoRoot...` in `internal/api`.

**Cost.** One read of the root for each request; concurrent ones share it. `create`, `move` and `delete` need the root. A group's archive and failed messages wait up to 2 s for a root that is out. A node that is behind still takes method calls under an ended token, and shows status and logs, since a cut-off site must go on serving.
