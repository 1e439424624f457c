# A data folder that existed kept its mode

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** The docs gave a node's folder mode 0700. One that the operator had made with 0755 stayed so. Only names showed, since all files and subfolders are private.

**Cause.** The mode was set only in making the folder.

**Fix.** A node also closes a folder that is empty, or has only a node's files. At first it closed only an empty one, which left open those that earlier releases had used. It leaves one with other contents alone, since `--data` may name a folder that others use. The docs now say so.

**Test.** `TestAFolderThatWasMadeForANodeBecomesPrivate` and `TestAFolderThatANodeHasUsedBecomesPrivate`.

**Cost.** None.
