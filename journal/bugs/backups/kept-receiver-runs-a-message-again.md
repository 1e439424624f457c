# A receiver that a restore kept could run a message again

**Found by** a review of `restore --linked keep`, whose documents spoke only of lost messages. A developer (a model) reproduced it on the groups' state alone.

**How it showed.** A backup held a sender with two failed messages. The second then ran, at a group of a function that the backup lacks. After `restore --overwrite --linked keep` the first was dropped, and the second ran again.

**Cause.** A receiver remembers only the number of each sender's last attempt. A sender that is turned back may give the same numbers to its retries in another order.

## Options
Only the last was built. The others fell to reasoning.

| option | against it |
| --- | --- |
| The receiver remembers each message that ran out of order | It would have to for as long as any backup may hold that message |
| A receipt also holds the number of its last bounce. If the receiver has passed the sender, and there was a bounce since or the sender has failed messages, all that wait "may have run" | A receiver sees no bounce while its function is missing, which is the usual history of a function that a backup lacks. Five such bounces of message 1 use up the number of message 2, which is then dropped. A receiver that has forgotten the sender runs them all again. And it leaves the operator to sort out messages whose fate is known |
| **The restore asks the sender** | It costs two exports for each such sender |

The sender is still there when the restore begins, its messages are held, and it keeps each until it has heard that it ran. So of the backup's messages, those that it still has are yet to run, and the others are done with.
The restore imports the sender's present count for that receiver, and only the messages that are in both. Nothing changes on the wire, in receipts, or in the path of a message.

## The rules
- Nothing is done unless the receiver's receipt, or its horizon if it has none, is beyond what the backup's sender had heard. A receiver that can't be read counts as beyond.
- The attempt that was open at the hold may have run. It keeps its number if its message stays, and otherwise that number is never used again.
- "It no longer has it" proves something only if no restore came between, since that undoes messages too. So a count has an *era*, the group's epoch when it began, and a restore begins it anew.
- If the eras differ, or an earlier release wrote none, the message is *unsure*. It is kept outside the receiver's queue and listed as failed. No round of retries, deploy or plain `retry` sends it.

**A wrong guess.** I first meant to tell an earlier restore by the jump that an import gives a group's epoch. That rests on the operator's clock.

**What is left.** A second run of the same restore finds another era, so it lists messages as unsure that the first had settled. That errs on the safe side.
A receiver whose own import fails is held, and agrees with its senders only once the restore has been run again.

**Tests.** `TestNoLetterRunsTwiceAtAReceiverThatARestoreKeeps`; `TestEachLetterOfABackupRunsOnceAtAKeptReceiverOrIsListed`, over 1,000 random histories, in which a first restore must leave no doubt;
the story "a restore keeps a receiver at which one letter has passed another", with two mutants; and `TestARestoreSendsAKeptReceiverNoMessageThatMayHaveRun` in `e2e`.

**Cost.** One byte in each sender's count, and six once the group has been imported.
