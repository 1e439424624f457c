# A write that a restore had undone ran again

**Found by** an independent tester (a model), working on backups.

**How it showed.** An owner was paused with a call in its socket. The call ran elsewhere, a restore undid it, and the owner resumed. The `spend` ran a second time.

**Cause.** The restore had dropped the request's record, so that its client may send it again, and nothing else told the old copy from a new call.

**Fix.** See [the restore's barrier](late-restore-batch-erases-writes.md).

**Test.** The story "a copy of a write comes after the restore that undid it".

**Cost.** That of the barrier. A request that lay unread at a paused entry needed [a rule of its own](unread-call-runs-after-restore.md).
