# A regional that woke sent requests that a restore had undone

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** A regional was paused while groups made requests, and a restore undid those calls. When it went on, the service got some of them. Others came after `endpoints remove`, or behind their successors.

**Cause.** A regional sent whatever errand it read, and checked it only against its own catalog, which was as old.

**Fix.** Before it sends, a regional makes a linearizable read of its shard, whose frames show any newer catalog. It refuses an errand from before the last restore or change of the endpoints. From cluster version 7 an errand names its group and attempt, and the regional asks that group whether the attempt is still open. That word holds for a second, by the monotonic clock. A regional has one request of a group under way to an endpoint.

A deadline in the errand was not built. It must be longer than a failover, so a shorter pause would still send a request behind its successor, and it would rest on the clocks.

**Test.** The story "a late copy of an errand reaches its regional after the next request is done".

**Cost.** Each request waits for a round among the shard's voters, and a confirmed read at its group. A group's requests to one endpoint go one at a time, so their rate falls; that wasn't timed.

A regional that stops between that word and the service's receipt [can still deliver a request late](stalled-regional-repeats-request-late.md).
