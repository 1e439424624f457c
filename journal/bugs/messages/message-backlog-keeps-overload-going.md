# After a rush, a backlog of messages kept the cluster overloaded

**Found by** an independent tester (a model), working on the system's limits.

**How it showed.** Each of 40,000 players' writes sent a message to one board. After a rush of 20 s, a quarter of the usual load was still refused, and an answer cost 80 messages between nodes, where it had cost 22.

**Cause.** A message that waited cost more than one that didn't, so a backlog kept itself going. Each waiting group [wrote every second](waiting-messages-swamp-the-cluster.md). And the board ran messages for 100 µs of a turn, however long turns had become.

**What failed.** With lines, and wakes that back off, 3% was still refused. Each message in a line of 9 s woke its group after 1 s and after 4 s, and an answer cost 33 messages.

**Fix.** A message's first wake is also put off, by three times as long as the first in its receiver's line has stood there, up to 30 s. So a group in a long line writes no more than one that sends at once. It is counted for `messages_waiting` as it joins. While messages wait at a receiver, they get an eighth of its last turn, up to 1 ms.
In a rush with 16,000 waiting, an answer then cost 21 messages, and nothing was refused 5 s after it.

**Test.** The story "groups that join a long line write nothing more, are counted, and send though their owner stops", and `TestMessagesGetMoreOfLongerTurns`.

**Cost.** If an owner stops, even a new message may go on only after 33 s, if its line was 10 s long and nobody calls its group.
