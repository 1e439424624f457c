# An entry that was paused told an old time, and players' IDs fell

**Found by** `replay commute`, with 10,000 players. In two runs of 107,000 calls, 2 and 19 presence updates timed out, after hundreds of `stale_id`s.

**How it showed.** The dates of two players' request IDs fell by 20.66 s at once, and stayed that far behind. Each `stale_id` was right. The clients [couldn't get past it](../clients/slow-clock-never-passes-stamp.md).

**Cause.** A turn reads its clock once. If the process is paused in a turn, the wall clock then seems to have stepped, so the cluster's time stays at that reading. The API set this time against a fresh reading of the machine's, and took the pause for skew. Until the next turn it told the time from before the pause, just as the Pings that had waited were answered. In a third run with that seed, a probe logged a skew of 20.76 s at one edge. No client got a Pong in that instant, so the last link is inferred. One run with the fix logged no skew.

**Our wrong guesses.** That overlapping writes outbid each other. Then that a Pong had been made before the pause and sent after it. That can happen too, but wouldn't set two phones back by the same number of milliseconds.

**Harm.** No saved write is lost: one that is below its key's stamp is refused. But a portable put's lifetime runs from its ID's date, so one that was taken ended early by the pause. And until its next turn, the entry judged tokens by the old time.

**Fix.** The node reads its clock afresh for the API, which asks again if over 100 ms have passed between its own readings. The Go and TypeScript clients ignore the time in a Pong that comes over 5 s after its Ping, as C#'s did.

**Tests.** `TestANodeThatIsPausedInATurnGivesTheTimeSince`, `TestANodeThatIsPausedAsItReadsTheTimeTellsNoOldTime`, and the conformance story "a Pong that comes late doesn't take the IDs back".
