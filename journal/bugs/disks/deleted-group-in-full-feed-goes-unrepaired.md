# A deleted group that waits for its feed is never repaired

**Found by** an independent tester (a model), trying to break complete feeds. It is fixed.

**How it shows.** A group is deleted while its complete feed is full, so its voters stay until the reader is back. Meanwhile no lost voter is replaced, and `remove` waits for good. Replacing its three disks in turn lost 11 of 14 saved changes and the delete, and the reader got no 410.

**Cause.** A delete used to last a moment, and four places relied on that:

- The owner answered every request with "deleted", also the touch that begins a repair.
- The mover passed over the group, for repairs and for handovers.
- All that it could publish was its end. So a new config would never have been listed, nor a former voter released.
- The searches for what a removal or an absent node would stop left its voters out.

**Fix.** None of them makes that exception now. The owner does what a touch asks, and still answers that the group is deleted. A config that the directory lacks is published first, as for a living group, and the end only once the feed has its changes.

**Considered.** The first fix made an exception to the exception, for a group with a backlog. But other things delay an end too, such as counts that are too many for the directory, and a voter that has been left out needs its request for a new number heard.
The feed could also take a deleted group's backlog although it is full. That is up to 16 MiB for each of any number of groups, so the feed would have no bound.

**Test.** The stories "a group is deleted while its complete feed is full, and its disks are replaced in turn" and "a group is deleted while its feed is full, and its edges are drained".

**Cost.** A group that ends unasked before its config is listed writes to the directory twice.
