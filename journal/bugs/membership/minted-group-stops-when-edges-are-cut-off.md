# A minted group stopped when a small metro's edges were cut off

**Found by** a maintainer, who reran the scripts of two earlier bugs, `minted-name-begins-two-groups` and `newborn-minted-group-begins-again`. Their first write now got `no_quorum`.

**How it showed.** A metro has two or three edges. A name is minted at one, and the edges are cut off from the regionals. Calls to that name were refused, though the second release served them.
With no fault at all, each of the group's first writes waited for a regional.

**Cause.** [The fix for backups beside two dead edges](../backups/backup-partial-with-two-edges-out.md). It minted no name for two edges and a regional, so where edges were too few for five seats it took an edge and two regionals.

**Fix.** That half is undone, before any release. Names still get five seats where the metro has the edges for it, and otherwise the seats that a chosen name would get.

**No rule gives both.** Regionals can't tell two edges that are dead from two that are cut off and have borne a group. Either those edges refuse the call, or the backup is partial.
The refusal met players, after one fault. The partial backup takes two edges out at once, says that it is partial, and loses nothing.

**Test.** `TestAMintedGroupIsServedWhileItsMetrosEdgesAreCutOff`. `TestAListIsWholeBesideAnyTwoEdgesThatAreOut` had two edges. It is now `TestAListIsWholeBesideAMetrosOnlyTwoEdgesThatAreOut`, with the same check, and is an expected failure.
`TestAListIsWholeBesideAnyTwoEdgesOfFourThatAreOut` holds what is left of the earlier fix.

**Cost.** In such a metro, [two edges that are out make lists and backups partial](list-partial-beside-most-first-seats.md), as in the second release.
