# A site that restarted while cut off refused reads

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** After a restart in a cut, an edge answered 503 to reads, unless it had a pending write.

**Cause.** A copy with no stream forwarded every call. And an idle node never synced a new copy, so a kill lost it.

**Fix.** Such a copy serves reads while its owner is out of reach. Just after a restart a read waits, for 2 s at most, to learn whether it is. A site's opening asks for a sync.

**What we got wrong.** Serving reads from the copy wasn't enough: the copy wasn't on the disk.

**It came back** when sheets replaced streams, since that sync and its story went with the streams. Only a write through the site still asked for one. Another tester (a model) saw it in 3 runs of 3, and no release had it.
Now each change of a causal copy asks for a lazy sync, so a restarted site also meets the sessions that it has served.

**Cost.** A node that has no other cause to sync makes a lazy one after each such change.

**Test.** The story "a site that has only read goes on after its process has ended".
