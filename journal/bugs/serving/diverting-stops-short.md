# Diverting stopped short, in two ways

**Found** when a change that spared a few empty frames made two tests of a slow box fail. Over 16 seeds they had been failing 2 and 6 times before it too.

**A relapse went unseen.** An edge sends clients away only if it has about 20 calls a second. One that had begun to take them back, and then turned slow again, had a fifth of its 100. So it kept those for good. An edge that is diverting for stalls now counts as having players.

**A standby didn't pass its guests on.** An edge leaves for a standby that stalls as much only if it expects that to send the clients further. The standby judged by its own, newer figures, and could fall just short of the bar for a second.
Its bar is now halved while it stalls at least three quarters as much as a standby of its own that has left.

`TestAnEdgeThatRelapsesMustBeWellForLonger` then passed on 24 seeds of 24, and `TestAnEdgeThatStallsBesideAStandbyThatDoesDivertsToTheThirdEntry` on 12 of 12.
`BenchmarkSlowBoxes` was unchanged with two slow edges, and 94.6% on time against 94.5% with five.
