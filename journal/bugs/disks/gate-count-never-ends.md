# A count of groups that took over 20 s never ended

**Found by** an independent tester (a model), working on operators' tools.

**How it showed.** With 400,000 groups and a regional on a crowded core, `status --can-lose` never gave a verdict, and a wiped edge stayed out.

**Cause.** The asker gave up after 20 s. Its next try began another count beside the first, whose answer nobody took.

**Fix.** A node says that it is still counting, unless its disk hangs, and the asker then waits for up to 15 minutes. A plain `status` still gives up after 20 s, and says so.

**Not chosen.** To let a repeat join the count of the same question. In a city some edge goes out or comes back between any two tries, so the question is seldom the same.

**Test.** The story "a count of groups takes a minute".

**Cost.** `status --can-lose` may outlast its `--wait` by one count.
