# An abandoned restore's first request could stop a later restore

**Found by** an independent tester (a model), reading how restores take turns.

**How it showed.** A restore's first request was delayed on its way, and the command was ended. The request arrived while another restore ran. That one exited 1, and said that a later one had taken its place, though none ran.

**Cause.** A restore's first step may follow any other's, so that a new restore can replace a dead one. Nothing said when that step was asked for.

**Fix.** The command reads the latest barrier, and its first step names that. The step is refused under any other. A live command then reads again, up to eight times, so it still overtakes a running restore. An abandoned request can't.
This also replaces the flag by which a node took the setting only once for each request.

**What was considered.** A time in the request would need no read, but would rest on two operators' clocks.

**Tests.** `TestAnAbandonedRestoresFirstRequestStopsNoLaterOne` and `TestARestoreOvertakesOneThatRaisesABarrierMeanwhile` in `e2e`.

**Cost.** One request for each restore.
