# With two edges out, every deploy of a lower bound failed

**Found by** a review (by a model) of [the lease on bounds](lowered-bound-misses-cut-off-owner.md), which caused it.

**How it showed.** `deploy` and `rollback` exited 1, and had to be run again within a window of nine minutes. In a city two edges are always out.

**Cause.** The wait had grown by a minute, and a node holds a deploy for seconds only.

**Fix.** The node's refusal gives the rest of the wait as `retry_after_ms`. The commands say why they wait, and ask again every 5 s, since the nodes may return sooner. The node doesn't hold the request itself: one that its caller had given up would deploy up to an hour later.

**Test.** `TestADeployAndARollbackWaitOutAnOldBound` on real nodes, and the story "a bound is lowered beside two edges that are out, after the wait that its notice names".

**Cost.** Such a command takes the old bound and a minute. A program that calls the HTTP API must repeat the request itself.
