# A write that replaces megabytes of keys takes a small node past its memory

**Open.** **Found by** an independent tester (a model), working on limits.

**How it shows.** One caller makes four writes in turn. Each deletes 7,168 keys of 1 KiB, and puts as many with a lifetime. An edge of 256 MiB peaks at 330 to 420 MiB
if the group is causal, and at 300 if it is strict. Keys of 1 MiB and an 8 MiB result took it to 565. With the same bytes in values it stays under 220.
Nothing was lost, but a box with only that memory would presumably end the node.

**Cause.** The old keys, the new ones and both sets of entries in the index of lifetimes make one write of 28 MiB. `checkRoom` always admits one write, and each layer keeps a copy.
A heap profile of the causal group's owner, taken after a collection, had 292 MiB live, so the collector is not at fault:

| held by | MiB |
| --- | --- |
| frames handed to the writers of links (`crew.Line.Join`) | 57 |
| the store's log buffer (`alignedBytes`) | 36 |
| the site's draft, with its index entries (`Draft.Apply`) | 35 |
| the batch for the followers (`Batch.With`), and other grown slices | 32 |
| the store's layers (`arena.allocate`) | 31 |
| frames being read (`readFrames`) | 28 |
| encrypted bytes that a socket has yet to take (`eager.Conn.Write`) | 20 |
| the site's write, decoded (`CodeEffect`) | 16 |

The other edge had 176 MiB live, in much the same places.

**What was tried.** A build sent any update of over 10 MiB as a snapshot in pieces, which spares the frames. The owner then peaked at 251, 267 and 332 MiB, against 349 and 454. But the other edge rose from 228 to between 237 and 263, and the runs took longer, so that was dropped. No one copy is most of the excess, and refusing the write would refuse what the limits allow.
Another build handed large frames to the writers uncopied, and gave the log's buffer no slack and freed it at once. The owner peaked at 365, 415 and 438 MiB, against 354 to 356, so that was dropped too.
A fix would send and log a write in pieces, or share one buffer among the log and the links. Keeping a hash of each key in the index would halve the write, but changes the stored format,
and isn't enough: with no lifetimes the edge still peaked at 296 MiB.

**Test.** `known-issues/long-expiring-keys-pass-memory`, expected to fail. It passes with `CONTROL=1`, which puts the bytes in the values.
