# After a peer's restart, an edge vouched once for each old message

**Found by** an independent tester (a model), working under load.

**How it showed.** An edge of 256 MiB was paused while a busy fellow voter restarted. It then took up to 436 MiB, and once 811.

**Cause.** Each refused message was answered by a vouch, which lists all the unconfirmed writes on that peer. An update that had been put off, from the peer's earlier run, also moved the pass to that run, so the new run's messages were refused too.

**Could the earlier run's votes count?** No, by reading. The pass rises whenever it moves, and only a frame with the new number is admitted. A run that is over never learns that number.

**Fix.** Refused messages get one vouch for each peer in 100 ms. A kept update whose run is over is dropped with none.

**Test.** The story "a burst of messages arrives from a run that is over" counts the vouches, and fails under its mutant. One run of the tester's load took 190 MiB.

**Cost.** A vouch that is lost is repeated up to 100 ms later.
