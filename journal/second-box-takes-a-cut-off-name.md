# A second box takes the name of one that is only cut off

**Found by** the project's own analysis of [names](one-box-a-name.md). It is not fixed, since no fix is possible.

**How it shows.** An edge is cut off, and answers causal writes `Saved: local`. A second box is started under its name with an empty folder. The first one's disk is retired, and those writes are lost.

## The proof

An empty folder under a known name is how a destroyed disk is replaced, unaided. From outside, a box that is cut off sends what a destroyed one does: nothing. So either each replacement waits for a box that may never speak, or the cut-off one counts as a lost disk.

Taking its writes when it returns would come too late. By then its streams are sealed, and sessions have been told `session_lost`, so clients have sent them again or gone on without them.

It is one lost disk, and no more: a write that was answered `Saved: yes` is on another, and survives. The clients keep local writes, and send them again.

**Test.** `TestLocalWritesOutliveASecondBoxUnderTheirName`, which is expected to fail.
