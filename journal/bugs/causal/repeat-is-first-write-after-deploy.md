# A replaced write ran again if it was the first after a deploy

**Found** by a tester, on real processes: 10 of 12 cases, in each of 3 runs. A and then B went on a sheet, under one key, and were merged. After a deploy, A's repeat ran again, and replaced B. With any other write first, all 48 got 410.

**Cause.** An era begins with the first write by other code, as that is committed. So that one write had its ID judged by the era before. The model makes the barrier a step of its own, and every story wrote once after its deploy.

**Fix.** A write that would begin an era is judged on a draft in which it has begun. To commit the era first would have let a call that is then refused drop the sheets that are out.

**Test.** The story "a write that a sheet has replaced comes again as the first after a deploy", which fails under its mutant.
