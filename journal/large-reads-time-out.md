# In a flood of reads with large results some time out

**Open,** in part. **Found by** a review of the docs' stated limits.

**How it shows.** 200 callers read results of 5 MB through an entry that doesn't own the groups. Of 780 calls, 180 timed out, and 45 got `no_quorum` with no fault.

| cause | fix | test |
| --- | --- | --- |
| An answer that found its link full was dropped, after the entry had been told to wait for it | The entry is told to try again, and says 429 if its time runs out. A write then says `applied: "unknown"` | `TestALargeResultThatFindsItsLinkFullIsTriedAgainAndThenRefused` |
| Beats and votes behind one large frame were dropped too | Small frames have their room beside it | `TestSmallFramesFollowOneThatFillsItsLink` |
| A call that waited for a worker was refused only when its turn came | It is refused once half its time has gone | `TestAJobIsGivenUpInTimeThoughItsTurnNeverComes` |

With those, no frame was dropped and no call got `no_quorum`. Between 250 and 1,300 calls succeed in 5 s, as the owners' cores allow.

**What remains.** Where all edges have 256 MiB, 0.6 to 5% of calls still time out, and more on a busy machine. Not traced to the end: groups change owners during the flood, peers are wrongly held to be down for moments,
and the calls that were looked at had been told to wait. Large answers still share a connection with beats.

**Test.** `known-issues/large-reads-time-out`, expected to fail.

**Cost.** A read whose answer finds no room runs again. A link may hold small frames beside one large one, so a stopped peer keeps a little more.
