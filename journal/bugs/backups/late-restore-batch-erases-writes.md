# A finished restore's batch erased later writes

**Found by** an independent tester (a model), working on backups.

**How it showed.** A regional was paused with a bulk import in its socket. The restore repeated the batch elsewhere, and exited 0. When the regional resumed, a third of the groups went back to the backup, and lost acknowledged writes.

**Cause.** Each request got a new ID at its node, so a group couldn't tell it for a repeat. More widely, nothing parted what came before a restore from what came after it.

**Fix.** One barrier, from the catalog's version. Each stage of a restore begins by changing a setting in the root, and its requests carry that setting's version. A node refuses those of a stage that is over, after its read of the root. A node may also be paused after that read, so holds and imports store the version in their groups, and the owner refuses any change from below it. A second import under one barrier is a repeat. Every other call carries the version under which its entry began it. A restore's deploys and settings name what they replace.

**What didn't work.** IDs chosen by the tool would miss an earlier restore that was interrupted, and times would rest on clocks. Neither was built.

**Test.** The stories "a restore's own import and hold come late" and "a first call comes after a restore", with three mutants; `TestARestoresRequestsThatComeLateChangeNothing` in `e2e`.

**Cost.** A byte or two in each call between nodes, and one more key read for each write to a restored group. A write that began before a stage, or at a node that has yet to hear of it, gets 503 `stale`; clients send it again. The restore no longer waits 5 s for messages to die down.
