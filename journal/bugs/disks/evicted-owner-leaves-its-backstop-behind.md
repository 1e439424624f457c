# A new owner that was evicted left its backstop behind

**Found by** seed 3550 of the simulator.

**How it showed.** A group was handed over on a node with almost no memory. Its backstop never heard of the new ballot, and no debt was stored. It lacked no data in that seed.

**Cause.** A backstop is sent nothing until the ballot's first write has committed. With no call waiting, that commit follows a lazy sync, and the replica was evicted meanwhile.

**Fix.** That wait keeps the replica resident, if the group has a backstop. A crash in the same moment [was fixed later](takeover-and-crash-forgive-a-debt.md).

**Test.** Seed 3550, which CI plays.
