# One write to a much-watched group took a node past its memory

**Found by** an independent tester (a model), working on limits.

**How it showed.** 1,200 players watched a result of 309 KB. One write took a 256 MiB edge to 445 MiB.

**Cause.** One turn copied the shared result into every socket's buffer, and counted it by force.

**Fix.** A watch takes room first, as in [one-player-fills-a-node.md](../memory/one-player-fills-a-node.md). With none it rests, and stays at its version. Those that found no room read first the next time, or a group that keeps changing would serve only the same few.

**Test.** `TestWatchersTakeTurnsAtTheRoomForAnswers`.

**Cost.** A large audience of a large result gets it in several waves, each with a read of its own.
