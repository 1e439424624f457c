# A later file doubled an item in a cluster that a restore had filled

**Found by** an independent tester (a model), working on restores.

**How it showed.** A gem was given between two backups. The first was restored into a new cluster, and the receiver was imported from the second. That exited 0, and both players had the gem. In the backups' own cluster it was refused.

**Cause.** A file that had more messages than its group was refused only if both had the same birth. A group that is restored elsewhere has another.

**Fix.** Under its own name, a file's message counts must equal the group's, in any cluster. Only a copy under another name brings its own along.

To ask this only in a cluster that has had a restore would miss two files of different moments that are imported one by one.

**Test.** `TestALaterFileIsNotImportedIntoARestoredClusterUnasked`.

**Cost.** Copying a group that has had messages to another cluster needs `--despite-messages`, even if none of its peers is there.
