# A watch kept the news of a lost write from the client's calls

**Found by** an independent tester (a model), in the TypeScript client. Go and C# did the same.

**How it showed.** A client had read a `local` write, and was watching the group. The site lost its disk. The watch marked its next reply, and the next read gave the older state with no error. A write would have run without its cause.

**Cause.** A group's calls and watches share one session. Whichever got `session_lost` first took the lost write out of it. If that was a watch, no entry had a reason to refuse a later call.
The other order had been mended before: a watch is marked though a call heard first. A watch is always subscribed, so this order is the usual one.

**Fix.** A group counts its losses, and those that a call has failed for. While they differ, the next call that is about to be sent fails with `session_lost`, as the entry would have made it. A given-up write is called off, and the call behind it is told.
A new watch is marked for a loss that nothing has told yet, as when the watch that heard of it ended before its next reply.

**Not chosen.** Letting the mark count as telling: the code that reads is seldom the code that watches, and the guarantee speaks of the call. A session of its own for each watch: what a watch shows must bind later calls, so the two would have to be joined again.

**Test.** In the conformance suite, the three stories that end in "though a watch heard of the loss first", and `lostSession` with real nodes.

**Cost.** One comparison for each attempt. The call that fails may come long after the mark.
