# A cursor watch that was away during a restore skipped new lines

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A phone had seen four lines of a strict chat. While it had no signal, a restore turned the chat back to one, and five more were said. It got the last two, with no mark.

**Cause.** A strict or bounded group's token is only a route, so nothing told the watch that the group had gone back.

**Fix.** Every import and recovery already leapt the group's epoch to the date, and each result has its epoch. The leap is now never under 1,000, and a change of owner adds one. So a watch marks a result whose epoch is that far above its last. A cursor's step hands the epoch on.

**What lost.** To store the import's Seq and judge the token needed a new format, and the header has no spare byte. It would also have failed one strict call of each watcher.

**Cost.** A watch is marked even if the restore took nothing that it had seen, or if the group changed owners 1,000 times while it was away. Older clients get no mark, nor does a cursor that was stored across a restart.

**Test.** The conformance story "a cursor's watch is marked when its group has gone back", and `TestAnImportLeapsAnEpochThatIsAheadOfTheClock`.
