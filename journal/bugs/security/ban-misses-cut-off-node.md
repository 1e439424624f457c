# A ban, or a closed game, didn't hold at a node that was cut off

**Found by** a review (by a model) of what the guide admits.

**How it showed.** A banned player called an edge that was cut off. It let her in for a day. Strict groups with a quorum on that side took her writes, and so did owners that knew of the ban, if her calls were waiting when the cut healed.

**Cause.** Only the entry looked at bans, and players had no lease but the day.

**Fix.**

- A player's call carries the version of the catalog by which it was let in. An owner with a later one looks at the bans itself, and sends the call back. One that is behind refuses nothing, so an unban holds at once.
- An owner serves players in strict and bounded groups only for five minutes after it last knew itself up to date. A read of the root shows that, or a regional's word, or else that of most of 15 edges. The owner decides, since it knows the group's level, and an entry that reaches an owner which is in touch needs no lease.

| not chosen | because |
| --- | --- |
| Five minutes for causal groups too | A site would stop in any cut that takes a technician to mend, though nobody was banned |
| Only a regional's word, as for servers | An outage of the regionals would stop every player |
| Ask all edges, as for the day | That takes two hours among 1,200 |
| A new sample of edges each time | A third of the edges, cut off together, would draw a majority of their own in one try of eleven, and so never lapse |
| Drop a banned player's local writes when they are handed in | They have been answered, and others have seen them |

**Cost.** A few edges that are cut off with a strict group's quorum stop serving its players after five minutes, where they went on for a day. So do one in eleven of the edges on the larger side if the regionals are out and a third of the edges are cut off, by arithmetic. A player's call reads the clock once more at its owner.

**What is left** is listed with [closed-method-stays-open-in-cut](../deploys/closed-method-stays-open-in-cut.md), whose proof covers a ban too: the five minutes, and the day in causal groups.

**Tests.** `TestNoWriteOfABannedPlayerCommitsWhenACutHeals` and `TestAnOwnerThatIsOutOfTouchServesPlayersOnlyInCausalGroups`. Both failed without the fix.
