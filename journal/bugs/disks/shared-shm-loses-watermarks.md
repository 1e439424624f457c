# Containers that shared /dev/shm removed each other's watermarks

**Found by** a model that read the code against the manuals of what it relies on.

**How it showed.** A node started in a container with the host's `/dev/shm`, and removed the files of three other nodes. When one of those was later killed beside an outage, its group stopped.

**Cause.** A node removes each [watermark](../../decisions/outages/watermark.md) whose folder is gone, and it couldn't see the other containers' folders.

**Fix.** A running node holds a lock on its files, and each names its folder's device. A file is removed only if it is unlocked, and its missing folder's path still leads to that device. The lock alone would lose the files of a node that is between a kill and its start.

We rejected naming the mount namespace, whose number the next container may be given, and keeping files for a day, which would fill a small `/dev/shm` where tests run.

**Test.** `TestAMemoOutlastsTheStartOfANodeThatCannotSeeItsFolder`.

**Cost.** The files of a volume that is gone, or of an earlier release's folder, stay until the next boot: about 40 KiB for each node.
