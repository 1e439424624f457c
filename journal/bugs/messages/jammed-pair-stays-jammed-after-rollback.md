# Two groups' mended messages kept each other from running

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** A bad deploy left each of two groups with 3 MB of failed messages for the other. After the rollback none ran, since each would have sent an answer.

**Cause.** No run could send to a receiver with over 2 MiB of failed messages. Only such runs could bring either side below that.

**Fix.** For a message or a migration, a receiver is jammed only if its first 64 failed messages have all failed under its present version, and not for a jam. Such an error now begins with `jammed:`. To exempt all messages would let a hub fill up behind one broken receiver.

**Test.** The story "two groups' failed messages to each other are mended".

**Cost.** A group that relays to one that is jammed may now fill up, where it stopped at 2 MiB.
