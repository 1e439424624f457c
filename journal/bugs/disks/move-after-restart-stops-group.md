# A move stopped a group whose voter had restarted beside an outage

**Found by** an independent tester (a model), working on disks and restarts.

**How it showed.** One voter was out, and a second had restarted cleanly. When the groups moved to another metro, all answered `no_quorum` until the first was back.

**Cause.** An excuse needed an attester in each set of a joint config, and none of the new seats was one. A joint config that hasn't committed can't be taken back.

**Fix.** Each set is judged alone, so one that lacks the absent voter needs no attester. While a voter is out, the owner first has a quorum of the old seats answer, and each says whether it is excusing anybody. If so, it refuses new seats that keep the absent voter without its attesters.

**Test.** The last three stories in `excuses_test.go`.

**Cost.** Such a move or drain waits until the absent voter is back or replaced, which takes 35 s.
