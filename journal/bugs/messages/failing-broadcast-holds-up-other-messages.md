# A broadcast that failed held up its sender's other messages

**Found by** an independent tester (a model), working on clients and functions.

**How it showed.** With messages to 4,000 groups waiting behind failed ones, their sender's message to a sound receiver took 14 s.

**Cause.** A search for letters to send looks at 256 receivers, held ones too, and then waited a second for the group's next wake.

**Fix.** It goes on in the next ticks until it has been round them all. The message takes a second at most.

**Test.** The story "a broadcast fails, and its sender writes to a sound receiver", and its mutant.

**Cost.** 256 looks a tick on a node while such holds last. Its groups take turns, so a node gets round 10,000 held receivers a second.
