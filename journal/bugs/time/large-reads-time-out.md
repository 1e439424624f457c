# In a flood of reads with large results some time out

**Open,** in part. **Found by** a review of the docs' stated limits.

**How it shows.** 200 callers read results of 5 MB through an entry that doesn't own the groups. Of 780 calls, 180 timed out, and 45 got `no_quorum` with no fault.

| cause | fix | test |
| --- | --- | --- |
| An answer that found its link full was dropped, after the entry had been told to wait for it | The entry is told to try again, and says 429 if its time runs out. A write then says `applied: "unknown"` | `TestALargeResultThatFindsItsLinkFullIsTriedAgainAndThenRefused` |
| Beats and votes behind one large frame were dropped too | Small frames have their room beside it | `TestSmallFramesFollowOneThatFillsItsLink` |
| A call that waited for a worker was refused only when its turn came | It is refused once half its time has gone | `TestAJobIsGivenUpInTimeThoughItsTurnNeverComes` |
| Those lost their room all the same behind two large frames | Their room counts from the last large frame | `TestSmallFramesFollowLargeOnesThatFillTheirLinkTogether` |
| Under injected delay, a frame that found the inbox full was thrown away, beats included. One large answer fills it | The frame is delivered, and its connection is read no further until then | `TestDelayedFramesBeyondTheInboxAreNotDropped` |
| A node remembered a peer's last 64 frames. Doubled frames overtook a large answer by more, so it counted as a repeat and was ignored | A node remembers the last 64 gaps instead | `TestAFrameThatThousandsHaveOvertakenIsNoRepeat` |
| An entry with no room [passed an answer over](../memory/large-answers-from-many-owners-pass-memory.md), and went on waiting for it | It repeats the calls that await that peer, and says 429 if their time runs out | `TestALargeResultThatFindsItsEntryFullIsTriedAgainAndThenRefused` |

After the first three, 0.6 to 5% of calls still timed out where all edges have 256 MiB. The sixth cause was guessed first, and mending it alone changed little, which hid that it was real.
A log of each answer at both ends then showed one arriving whole, marked as a repeat.

**What remains.** In 35 runs of the script, one call of about 130,000 timed out. That run had no such log, and 28 runs with one showed nothing, so the cause is unknown.
With 16 owners and one small entry, on four cores that other work shared, 96 of 218 calls timed out before the last fix. After it 18 of 213 did, and 4 of 269 with less beside them. Those were not traced. Repeating held calls after any gap in their holder's frames made no difference that two runs could show, and was dropped.

**Test.** `known-issues/large-reads-time-out`, expected to fail, though it seldom does.

**Cost.** A read whose answer finds no room runs again. A link may hold small frames beside large ones, so a stopped peer keeps a little more.
