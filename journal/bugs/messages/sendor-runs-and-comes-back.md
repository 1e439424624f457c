# A message both ran and came back

**Found by** an independent tester (a model), working on messages.

**How it showed.** Pots with minted names were born during a cut, took coins, and ended as it healed. The bank was given back 1,299 coins that the pots had taken.

**Cause.** The owner said that the pot was deleted before the directory had heard of its birth. The sender asked the directory what the pot had taken, and read "no such group" as "nothing".

**Fix.** Only the remains themselves decide. After a miss the sender asks again at its next wake.

**The same mistake elsewhere.** Remains whose receipt was above the attempt, and matched none of the batch, also read as "nothing". That takes a sender that was turned back. Its message is now kept as "may have run". And `backup` took the same miss for a group that never was. It now waits for the remains: `TestAGroupThatEndsBeforeTheDirectoryHearsOfItIsSavedAsDeleted`.

**Test.** The story "a receiver takes a message and is deleted before the directory hears of its birth", and `TestTheRemainsOfAReceiverSayHowMuchOfABatchItTook`.

**Cost.** Such a message waits until the deletion has reached the directory.
