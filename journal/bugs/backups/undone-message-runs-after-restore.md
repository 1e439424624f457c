# A message that a restore had undone ran again

**Found by** an independent tester (a model), working on backups.

**How it showed.** An edge was paused with a message in its socket, and resumed after `restore --overwrite`. A refund ran on the restored inventory, and doubled its gems.

**Cause.** The restore had dropped the receipt, and made up for that with 5 s of quiet. A pause can be longer.

**Fix.** See [the restore's barrier](late-restore-batch-erases-writes.md). An attempt takes its version before the read which shows that its sender isn't held. A message might also create a group, so the restore lists again after each barrier, and every receiver goes by the catalog's barrier too. At first only a group that had never been written did, and a second tester saw that a receiver may be first written after the restore. That left [a receiver whose node has yet to hear of the restore](letter-passes-unheard-barrier.md).

**Test.** The story "a copy of a letter comes after the restore that undid it", and "a letter that a restore undid comes to a group which that restore never saw".

**Cost.** That of the barrier.
