# Sockets that had hung up kept players out

**Found by** an independent tester (a model), working on access.

**How it showed.** Connections each sent 64 KiB of Auth records with a removed token, and closed. Half a minute later an edge still counted 4,096 sockets, and refused every player.

**Cause.** Each Auth waited twice for a read of the root, and nothing looked at the hang-up or the deadline between them. The message's copy was in no budget.

**Fix.** Only a message's first Auth may wait. After a refusal, a socket with no good token ends if it has hung up or is overdue, which also covers many small messages. The copy is charged, and a message that finds no room is served without a wait.

**Test.** `TestOneMessageWaitsForOneCheckOfAToken`, `TestAStrangerThatHangsUpFreesItsSocket`.

**Cost.** A second new token in one message gets `no_quorum`, and must be sent again.
