# Idle watches of many groups made all calls at their edge late

**Found by** an independent tester (a model), working on the system's limits.

**How it showed.** With 15,000 groups watched once each, and no write, an edge went from 0.14 cores to about one, and up to nine in ten other calls were late.

**Cause.** Each tick went through every watched group at the owner, and every pending call and held causal read at the entry, while calls waited. Each verdict, lost frame and arriving group went through the pending calls too.

**Fix.** All three are booked in a [calendar](../../decisions/overload/calendars.md), and visited when they are due, by one chore. Pending calls are also listed by their groups' buckets. An arrival looks at one bucket, and news of a peer is brought round by a chore, with which the same news merges.

**Test.** `TestHeldReadsAreSeldomVisitedWhileTheyWait`: with the old walks counted, 100 held reads had 32,000 visits in 4 s, where 1,600 are allowed. The calendar has tests of its own.

**Cost.** A site that hears from its owner may take 0.6 s to answer a watch in that owner's place, where it took 0.1 s. That matters only if the owner's own answer is lost.
