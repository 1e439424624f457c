# A regional that was far behind collected a dozen connections from each edge

**Found** in a seeding at the full size that had swamped 17 regionals. They had up to 14,600 open files, where 1,400 is usual and 20,000 was the limit. [An hour's run](../../decisions/measuring/an-hour.md) had shown the same in small, and we had let it pass.

**Cause,** by reading. A peer that stays out of reach is dialled anew after 3 s, in case a proxy has wedged the connection. The old one stayed until it had been idle for 15 minutes, and each new verdict began the doubling of that wait afresh.

**Fix.** A link keeps three connections at most, and a fourth ends the oldest that isn't its way out. Among 1,240 nodes that is at most 7,500 files. The handshakes are as many as before.

**Test.** `TestRedialsPileUpNoConnections` in `internal/server/transport`.
