# An abandoned restore's first request may stop a later restore (open)

**Found by** an independent tester (a model), reading how restores take turns.

**How it shows.** A restore's first request is delayed on its way, and the command is ended. The request arrives while another restore runs. That one exits 1, and says that a later one has taken its place, though none runs.
`status` names it as unfinished, and `restore --overwrite` finishes it.

**Cause.** A restore's first step may follow any other's, so that a new restore can replace a dead one. Nothing says when that step was asked for.

**What was considered, and not built.** The first step could name the barrier that its command had read, and be refused under any other. That needs a request to read the barrier, and a loop for a restore that is to overtake a running one.

**Test.** `TestAnAbandonedRestoresFirstRequestStopsNoLaterOne` in `e2e` is expected to fail.
