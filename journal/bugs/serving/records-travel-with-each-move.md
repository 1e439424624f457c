# Request records travel whole with each move

**Open.** **Found by** a maintainer, in [the run at full size](../../decisions/measuring/full-size.md), where a move came with 25 KB of copying.

**How it shows.** A group of one counter that has taken 1,000 writes in a minute sends all their records to each new voter, and a causal one to each new site. No answer is wrong.

**Cause.** Records are keys of the group. They are kept for ten minutes, since a shorter life [refused late calls](short-lived-records-refuse-late-calls.md). Only a write forgets, so a group that falls idle keeps its last.

**Why it stays.** A voter may be the only survivor that holds a write, and must then answer its repeat, so it can't vote without the records. A site answers repeats while it is cut off, and can't know which it will be asked.
Sending them later would only move the cost. One record for each client, which its next write replaces, would need numbered writes in the protocol. They do [count toward a group's size](large-results-stall-takeover.md), so such a group is copied in pieces.

**Tests.** `TestAMoveOfASmallGroupCopiesLittleHoweverBusyItWas`, expected to fail. `TestABusyGroupAnswersRepeatsForTenMinutesAndKeepsLittleMore`.
