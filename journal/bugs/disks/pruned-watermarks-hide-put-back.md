# One node's start removed the watermarks of folders that were yet to be put back

**Found by** an independent tester (a model), trying to break the stop of folders that [go back together](most-volumes-go-back-unseen.md).

**How it showed.** Nodes shared a machine. All folders were moved away, and each in turn was restored and started. A count of 101 read 1.

**Cause.** Each start removed every watermark whose folder was missing, so only the first node knew that it had gone back.

**Fix.** The watermarks of the last 1,024 folders that were started stay in any case. One that is pushed out, or that a node of an earlier release removes, is lost as in a boot.

**Not chosen.** Keeping all would fill a small `/dev/shm` where tests run, and then no new node would have one.

**Test.** `TestAWatermarkAwaitsAFolderThatIsYetToBePutBack`.

**Cost.** Up to 4 MiB of `/dev/shm`.
