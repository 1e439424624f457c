# A call that is late on its way is run though its time is over

**Found by** a reviewer (a model), who read the code for work that grows when the system is slow. It was shown only in the simulator.

**How it showed.** The frames to an owner were held up for 4 s. It then ran a read whose second had long passed, once for each of four attempts.

**Cause.** A call carries the time that it has left, and the owner counts that from when it reads the frame. Time in a socket, or while the owner is paused, is not counted.

**What it costs.** Wasted runs, for as many calls as the sockets held. No answer is wrong: a write that has timed out says that it may have been applied. It doesn't feed itself, since a node reads its frames before it starts calls, and the intake counts the wait from then on.

**Why it is open.** No fix was built. A deadline on the cluster's clock would refuse every call of an entry whose clock lags, and one on the sender's own clock would do so after that machine was frozen.
A safe fix would believe such a deadline only as far as the receiver's own stall explains it. That leaves out a slow link.

**Test.** `TestACallWhoseTimeRanOutOnItsWayIsNotStarted` is expected to fail.
