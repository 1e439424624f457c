# Each restart of a cut-off node began its leases again

**Found by** a review (by a model) of what the guide admits.

**How it showed.** A node that is cut off takes servers' tokens for five minutes, and players' for a day. Both counted from its start. So an edge that came back after a month, still cut off, took every token that it had known, and one that kept crashing did for ever.

**Cause.** The leases' dates were only in memory.

**Fix.** They are written to the file `leases` at each renewal, once a minute, by the cluster's time. A start finds their age by the machine's uptime, or after a boot by its date. If that is before the last renewal, or the file is damaged, the five minutes count as over. A lease that is over is renewed at once, and tried again four times a second, so a start in touch with the cluster waits for one read of the root.

The file has no sync, since an older date is safe. A node with no file, as after an upgrade, begins its leases once.

**What is left.** A machine that boots with its date set back to just after the last renewal can't tell. It [serves no player](booted-cut-off-node-refuses-players.md) in any case.

**Cost.** A write of 16 bytes a minute. A node that was down for five minutes, and starts while cut off, refuses servers' calls at once.

**Test.** `TestARestartInACutRenewsNoLease`, which failed without the fix.
