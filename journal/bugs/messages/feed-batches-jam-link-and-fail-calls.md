# A feed's repeated batches filled slow links, and calls failed

**Found by** an independent tester (a model), working on the feed.

**How it showed.** On links of 20 Mbit/s, one client wrote values of 900 KB to fed groups. Some of its writes got 503, as did small calls of another function.

**Cause.** The router repeated a call after as little as 200 ms, whatever its size, and a shard stored each copy. All of a lane's 16 queues did that at once.

**Fix.** The router allows for an argument's time on a slow link before it repeats any call. Batches of changes, and of messages, get a timeout that grows likewise. A node begins no batch while 1 MiB of them is under way. Shards that have failed to take their last batch have a window of their own.

That was not enough: 5 of 27 writes still failed. A large batch also shared the connection of beats and calls. Over 64 KiB it now takes the one for bulk, and then no call failed.

**Test.** `TestALargeBatchIsNotRepeatedWhileItMayBeOnItsWay`.

**Cost.** A lost call of 1 MB is repeated 2 s later, unless a verdict comes first. A node ships about 1 MiB for each round trip to its shards.
