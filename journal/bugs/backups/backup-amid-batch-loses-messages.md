# A backup amid a batch lost the messages that had failed

**Found by** an independent tester (a model), working on backups.

**How it showed.** A sender was saved with a batch open, and its receiver a little later, after one message had failed a few times. `backup` and `restore` exited 0. Each of 12 wallets lacked 4 coins, and nothing was listed as failed.

**Cause.** A bounce ended the batch and freed its other numbers, which the retries then took. The saved sender still gave those numbers to later messages. The receipt was within the batch, so the backup saw no cause to save the sender again, and after the restore every lower number counted as run.

**Fix.** A batch uses up all its numbers, however it ends. A retry's receipt is then above anything that the saved sender has sent.

**Test.** `TestASenderThatWasSavedAmidABatchSeesThatItsRetriesCameLater`. `TestEachCoinOutlastsABackupAndARestore` passes numbered coins through random batches, failures, deletes, backups and restores, and it too failed without the fix.

**Cost.** A backup saves such a pair once more. Backups that the fourth release took under load stay suspect, as do those taken while some nodes still run it.
