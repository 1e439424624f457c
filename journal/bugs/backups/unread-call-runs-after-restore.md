# A call that lay unread at a paused entry ran after the restore that undid it

**Found by** a reading of [the earlier fix](undone-write-runs-after-restore.md).

**How it showed.** In the simulator, a write ran by a second entry while the first was paused, and a restore undid it. The first entry woke, heard of the restore, and only then read its copy. The write ran again.

**Cause.** A call was stamped with the catalog's version when it was read, so the restore's barrier took it for a new one.

**Fix.** For three seconds after a pause, a node stamps calls with the version that it had before. The barrier then refuses them as `stale`, and a client that still waits sends its call again.

**Test.** The story "a write lies unread at a paused entry until after the restore that undid it".

**Cost.** A node that was paused during a restore can't write to restored or new groups for those seconds. A call that the network or the node delays for longer counts as new, as the manual says.
