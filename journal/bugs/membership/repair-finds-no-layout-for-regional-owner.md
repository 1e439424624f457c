# A repair of domains never ended

**Found by** an independent tester (a model), trying to break [the fix for domains](majority-stays-in-one-domain.md), which had caused it, and at the same time by a new test of the planner.

**How it showed.** Three regionals shared a domain, and two edges had one each. Groups on the three regionals kept the cluster under strength for good.

**Cause.** They counted as lopsided, but the planner always paired a regional owner with a second regional.

**Fix.** A repair may give it two edges.

**Test.** `TestEveryLopsidedGroupHasARepair`, on 20,000 random clusters.
