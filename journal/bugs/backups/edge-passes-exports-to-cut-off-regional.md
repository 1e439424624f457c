# An edge passed requests to a regional that was cut off from the root

**Found by** an independent tester (a model), sending admin requests through an edge while links were cut.

**How it showed.** With one of three regionals cut off from the other two, 4 of 12 changes through an edge failed after their whole timeout. Nothing was changed, and another regional would have served them.

**Cause.** The edge drew among the regionals that it could reach. It can't see their other links.

**Fix.** Before it passes on a change, the edge reads the root. It now prefers the regional that gave that answer, for a second. An older answer would be worse than a draw: if its node were then cut off, every request would go there.

**Cost.** Changes and batches through an edge go to the root's owner, which may be in another metro, and are no longer spread. That wasn't measured.

**Exports.** One group's export and the list of its failed messages were at first left out, since they worked without the root. They now need it to confirm the token, so the edge reads it first for them too, for a second at most.

**Test.** `TestAnEdgePassesNoChangeToARegionalThatIsCutOffFromTheRoot` and `TestAnEdgePassesNoExportToARegionalThatIsCutOffFromTheRoot`.
