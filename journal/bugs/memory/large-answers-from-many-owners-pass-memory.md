# Large answers from many owners took their entry past its memory

**Found by** an independent tester (a model), trying to break [the fix for dropped frames](../time/large-reads-time-out.md).

**How it showed.** Forty owners sent results of 7.2 MB to one entry of 256 MiB, which peaked at 296 to 520 MiB.

**Cause.** Each connection could hold one whole frame that nothing counted. That had long been so between real machines. In a test city such frames had been thrown away at once, which hid it.

**Fix.** A frame of 1 MiB or more takes room when its header is read, out of about a fifth of the node's spare memory for each lane. One that finds none is passed over, and logged. Room is kept for a second at most, so that a stopped peer can't hold it. The entry now peaks at 212 to 239 MiB.

**What failed.** I first left such a frame in its socket until there was room. That held up its peer's beats, sound peers were taken for dead, and over half of the calls got `no_quorum`.

**Test.** `TestALargeFrameWithNoRoomIsPassedOverAndHoldsUpNothing` and `TestAPeerThatStopsInMidFrameLosesItsRoom`.

**Cost.** A call whose answer is passed over must [run again](../time/large-reads-time-out.md). Before it did, 9 to 29% of this flood timed out, against 2 to 3% with no bound. Frames that take over a second to arrive are counted only for that second.
