# Writes waited out their timeouts at a site that had restarted while cut off

**Found by** an independent tester (a model), trying to break a fix for such sites.

**How it showed.** Two edges were cut off together, and one was killed and started. Each causal write there waited for its whole 10 s, and got 504.

**Cause.** Such a site [has no stream to write in](causal-limits.md), so it forwarded each write to an owner that it couldn't reach.

**Fix.** Until an owner has answered this run, a write waits at the site for the first renewal, and then for as long as the owner and all the voters are out of reach. After 2 s it gets `no_quorum`, with the cause. It says `applied: "no"` unless its ID may have been used before.

**Test.** The simulator's story "a site that has restarted in a cut-off domain refuses a write, and says why".

**Cost.** A write with a long timeout no longer outlasts such a cut: its client must send it again. A restarted site's first writes wait one round trip more. If a voter is on its side of the cut, writes are still forwarded, and may wait.
