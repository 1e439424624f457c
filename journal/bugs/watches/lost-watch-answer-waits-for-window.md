# A lost answer froze a watch for 10 s

**Found by** the developers (models), who had noted it in this journal.

**How it showed.** If the frame with a watch's answer was lost, and its owner had nothing more to send that entry, the watch waited out its window.

**Cause.** An entry repeats its watches when it sees a gap in a node's frames, and only a later frame shows a gap.

**Fix.** While an owner holds its watches, an entry probes it every 2 s.

**Test.** `TestAWatchOutlastsALostAnswerThatNothingFollows`. Its first drafts passed without the fix: a follower also offers a far entry the answer.

**Cost.** A probe and its answer every 2 s, for each pair of an entry and an owner that has had a quiet watch for that long.
