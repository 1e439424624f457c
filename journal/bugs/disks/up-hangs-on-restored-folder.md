# `up` and `dev` hung on a folder that was put back

**Found by** an independent tester (a model), trying to break the stop of folders that [go back together](most-volumes-go-back-unseen.md). That fix had caused it.

**How it showed.** A developer copied a stopped `.tagalong`, ran it again, and put the copy back. `up` then waited, and blamed a missing majority.

**Cause.** The nodes awaited an operator, and their supervisor didn't look for that.

**Fix.** The supervisor takes a start on such a folder as the wish to have its state. It says that later writes are lost, accepts that for each node, and restarts them. `fault start` accepts nothing, nor does a node that runs by itself.

**Test.** `TestUpServesAFolderThatWasPutBack`.

**Cost.** `up` serves a folder that was put back by mistake, as it used to, though now with a warning.
