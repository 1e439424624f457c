# A restore's hold came after its release

**Found by** an independent tester (a model), working on backups.

**How it showed.** A stalled connection brought a bulk hold after the restore had ended. The groups' messages stopped for a day.

**Cause.** Nothing ordered one request's hold against another's release.

**Fix.** See [the restore's barrier](late-restore-batch-erases-writes.md). The release is a stage of its own.

**Test.** The story "a restore's own import and hold come late", and `TestARestoresRequestsThatComeLateChangeNothing`.

**Cost.** That of the barrier.
