# Over a slow tunnel, commands took their node for silent

**Found by** an independent tester (a model), trying to break the fixes to the commands.

**How it showed.** `deploy`, `backup`, `export` and `import` always failed with "the node has stopped answering" over 1.6 Mbit/s with one queue. The second release had no such fault.

**Cause.** The [fix for a paused node](../backups/backup-hangs-on-paused-node.md) went by its probes alone, and those waited behind the request's own bytes.

**Fix.** Bytes that move in any request to that node are a sign of life. Unanswered uploads also get 30 s for each MiB, up to 4 MiB, since they may all be in the link's buffers.

**Test.** `TestAnOperatorsRequestGoesOnWhileItsBytesMayFlow`.

**Cost.** A command that is uploading to a paused node gives up as much as two minutes later.
