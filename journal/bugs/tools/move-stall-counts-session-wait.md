# A move was reported to have stalled for 2.5 s

**Found by** [a crowd in an outage](../../decisions/overload/crowd-in-an-outage.md), whose reports gave 1 to 3 s as the longest stall of a move.

**Cause.** When a seat's role changed, the age of its oldest waiting call was counted, whatever that waited for. We logged the reasons.
Each of the five waits of over a second that we looked at was a causal call's, for writes that its session had seen at another site. No move had held it.

**Fix.** Such a call isn't counted. It waits as long as before, and is still late or refused in the report.

**Test.** The story "a group moves while a call waits for the writes of a site that is cut off".

**What stays.** Calls really did wait for a change of owner for up to 521 ms in `flaky`, and 858 ms in `park`.
