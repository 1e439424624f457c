# A receiver that a restore keeps may run a message again (open)

**Found by** a review of `restore --linked keep`, whose documents spoke only of lost messages. A developer (a model) reproduced it on the groups' state alone.

**How it shows.** A backup holds a sender with two failed messages. The second then runs, at a group of a function that the backup lacks. After `restore --overwrite --linked keep` the first is dropped, and the second runs again.

**Cause.** A receiver remembers only the number of each sender's last attempt. A sender that is turned back may give the same numbers to its retries in another order.

**What was tried.** Three waiting messages that had run in order before such a restore, on a real cluster, each ran once. The test has one that passes another.

**What was considered, and not built.** The receiver would have to remember each message that ran out of order, for as long as any backup may hold it. Dropping all that waits for a kept receiver would lose messages that have never run.

**Test.** `TestNoLetterRunsTwiceAtAReceiverThatARestoreKeeps` is expected to fail.
