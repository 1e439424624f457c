# A restore that another had stopped still deployed its code

**Found by** an independent tester (a model), working on backups.

**How it showed.** One restore was uploading a module over a slow link when a second ran, and exited 0. Seven seconds later the first one's old code became current, on the second's data.

**Cause.** The barrier was checked when the request's head came. The upload and the compile followed, and the root checked only the version's number. The players' settings had a shorter gap of the same kind.

**Fix.** Both carry their barrier to the root, which takes them only while that step stands.

**Test.** The story "a restore's deploy and setting reach the root after its step".

**Cost.** None.
