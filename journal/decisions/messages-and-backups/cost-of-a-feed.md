# What a feed costs, and what was taken off it

## The problem

The aim is under 15% more CPU for a write that is fed and read, and none for other writes. One run with values of 170 bytes had given 14 to 21% with a reader. Nobody had timed large values.

The profiles are of all nodes during `tagalong bench feed`, cut by the times of its turns and subtracted. Shares are of an unfed write's CPU. Each figure is one run of eight rounds, on a busy machine.

## What was tried

| found | change | by itself |
| --- | --- | --- |
| An edge made a TLS handshake with a regional for each of a reader's polls | It keeps the connection for this one route, until that regional fails or falls silent | Handshakes were 3.5 of the 8.6 points that a reader cost at 750 small writes a second |
| `encoding/json` made an encoder for each key and value, and parsed its output again | A page is appended field by field. A fuzz test holds it to the same bytes | 5.9 points to 1.4, with values of 4 KB |
| A value was stored twice on each voter, and read again to be dropped | The only change in a backlog refers to its values of 512 bytes or more. It is filled in as it leaves, or by the next write | With 4 KB of random text and no reader, 46% more to 31% |
| Three copies in a shard cost 19 points at 4 KB | An edge compresses a batch of 2 KiB or more | With 4 KB of records and no reader, 30% more to 7%, side by side. That was S2. Its encoder is deprecated, so the product has Snappy, which was not timed apart |

Only one change may refer, so that a write needn't search the backlog for the keys that it overwrites. A busy group's backlog is seldom empty, and it copies as before.

## What is left

[The figures](../../../docs/costs.md#a-feed) meet the aim with no reader, unless values are large and random. With a reader they miss it.
A fed value crosses about five more links and reaches three more disks. At about 9 ns a byte for each copy in a shard, 4 KB that don't compress cost over 100 µs, which no small change removes.

Not built: longer waits between batches and between polls, for which the lag has 0.4 s to spare; reads of a shard that ask no quorum; and fewer copies of a page on its way to the reader.

## Wrong guesses

- The reader's cost had been put down to idle regionals that wake. The largest part was the handshake.
- While the machine was busy, small values with a reader seemed to cost only 5 and 12% more. When it fell quiet, an unfed write took less than half the CPU, and the same cases gave 15 and 23%.
- A quarter of the first figure for large values was the regionals' heaps growing into huge pages. The benchmark now has two untimed rounds.
- The feed, replayed, was compared only with a group's last state. A mutant that gave each change its key's *latest* value passed that. The simulator now compares each put with what was written.
