# A store that knows what it has lost

**Problem.** One flipped bit in Pebble's MANIFEST made a node answer with acknowledged items missing, at the right version. Pebble stops reading its manifest at
the first bad record, as it must after a power cut, forgets the tables named later, and then replays its own log on top. The result is a hole: early layers
gone, the latest kept. Every stamp and the count of syncs are in the latest, so the peers' testimony (old-disks.md) sees nothing wrong. Our own log had the milder
form: a bad record in the middle passed for a torn end.

The aim: whatever befalls a file, the store is whole, or says that it is damaged, or is exactly as it was a little earlier. The last is an old disk, which peers expose.

## Holes in Pebble

| option | why not, or why |
| --- | --- |
| Read the manifest ourselves, and refuse a bad record | Misses a cut at a record's end and a missing log, and takes a real torn end for damage. Used only the one time that an older store is opened |
| A receipt key for each layer, pruned at each start | The batch that prunes them can outlive the tables that it vouched for. I had this design until I traced that case |
| Keep every receipt | A key for each layer for ever, all read at the start |
| A checksum of all keys | A read before each write, and a scan of the disk at each start. Replicas have their own, checked when loaded |
| **A tally** | Each layer merges +1 into one key, and sets another to how many there should be. Whichever layers are lost, the two differ. Two small keys a layer; two reads at the start |

The merger has the name of Pebble's default, because older stores record that name and Pebble refuses another. They never merged anything.
An upgrade ends by ingesting the first count as a table: in Pebble's log it could have outlived the uncounted tables before it.

## A torn end, or damage

One write is in flight at a time, so any trace of record n+1 shows that record n was once durable. Checking that the next record chains from the broken
one's hash fails if the hash, the length or several blocks are hit. So each record has a label that stands alone: its number and its file's size, hashed with a secret
of the store, which keeps users' bytes from passing for one. After replay both files are searched for a later label. That also shows Pebble having gone back further
than the log reaches. A label takes 24 bytes and 11 ns; the search of 64 MiB, from the page cache, 5 to 6 ms. A clean stop ends with an empty record.

The format file was a weak point that I hadn't expected: one bit turns "3" into "1", the format without a log, and the log would have been made anew. It now has its line twice.

## Measured

`go test ./internal/server/store -run DamageToAnyFile -v` flips, cuts, zeroes, empties and removes each file of two stores, about 900 harms in all. Their number varies a little with compaction.

| checks | opened with a hole | opened at an earlier state that left traces |
| --- | --- | --- |
| neither | 16 | 20 |
| the tally alone | 0 | 20 |
| the labels alone | 16 | 0 |
| both | 0 | 0 |

With both, 554 harms were reported and 350 left the contents whole.

With real processes it took me four tries to get a hole from the earlier release. A large last layer goes in as a table, so the store only goes back, and peers expose it.
The last layer must be small. In `TestAFlipInTheManifestLeavesNoGap` that release opens the store without a word and never gets healthy again.

## The other files

- **Credentials** are JSON, in which a flipped digit is still well formed. A wrong hash refuses a good token, and a regional would sign and spread a wrong serial. They now end in a checksum.
- **A record that passes its checksums and can't be decoded** stops the node and leaves the store in place. Rejoining empty would be the usual cure, but the cause is then the program,
  and every node might do it at once. A build from before the first format was fixed left such records.

## Left open

- Damage in a table is found when the block is read or compacted. Nothing reads idle tables to look for it.
- Pebble deletes the tables that a damaged manifest has forgotten, before the tally is read, so the store that is set aside lacks them.
- An older store whose manifest was cut exactly at a record's end, before its upgrade, goes unnoticed here.

## A bad block that took half a minute
The outside check flipped a byte in a module's 857 KB block, and the node answered nobody for 35 s. It looked like a deadlock in the new poller. A goroutine dump showed Pebble
wording its error: it flips each bit of the first 40 KB, and sums the whole block again each time. It has no option for that. Smaller pieces of modules would have helped only modules,
so the store's file system now checks any block over 64 KiB first. That relies on Pebble reading one whole block at a time; if it stops, every test with a large value fails.
