# Deleting a group with very many peers stalled backups

**Found by** an independent tester (a model), working on backups.

**How it showed.** A group had 49 MiB of message counts. `delete` exited 0 and never finished, and a backup had not ended after 90 s.

**Cause.** A deleted group's counts go to the directory in one call, which was over a frame's limit. A deleted group forgets none.

**Fix.** A delete is refused, and the end of a life span put off, while the counts are over 16 MiB. A group with so many forgets those that have been idle for about a minute.

Publishing in parts would have kept tens of megabytes in a shard for good.

**Test.** The story "a group with too many counts for the directory is deleted".

**Cost.** Such a delete must be repeated some minutes later, and after any backup. A delete reads the counts once more. A delete that the fourth release had left stuck took [another fix](stuck-delete-stays-stuck.md).
