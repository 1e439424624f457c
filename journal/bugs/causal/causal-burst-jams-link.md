# Sixty causal writes jammed an edge's link

**Found by** an independent tester (a model), working on limits and load.

**How it showed.** On a link of 20 Mbit/s, 60 writes of 100 KB kept other groups at that edge from being served for minutes.

**Cause.** A site sent whole batches again, to the owner and to every buddy, as soon as they were some tens of milliseconds late. The link's queue made them later still.

**Fix.** At most 512 KiB are in flight to any one node. The wait before a buddy is sent them again allows for their size. After a failed push of more than 16 KiB, a holder first asks how far the owner has got; the question queues behind what is still on the link. A buddy leaves the pushing to a site that is making progress.

**Test.** The simulator's story "a site with megabytes of pending writes gets no answers for a while". The site sent 38 MB for 3 MB of writes before, and may now send 9.

**Cost.** One stream carries at most 512 KiB in each round trip to its owner. A large backlog takes one more round trip after a failure.
