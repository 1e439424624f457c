# A successor sometimes passed a call on to the owner that was out

**Found by** a maintainer, who ran `TestABusyEdgesOutageIsHiddenSooner` on other seeds than its own.

**How it showed.** On 4 seeds of 30, the first answer after an outage took 82 to 113 ms, against a limit of 50.

**Cause.** The standby sends its verdict ahead of its calls. The successor takes it up if its own ping has had a round trip's time, but it looked at its *latest* ping.
When a tick had just repeated the ping, it ignored the verdict, sent the call to the silent owner, and reached the same verdict 0.1 ms later. The call then waited for its repeat.

**Fix.** The first ping of the probe counts.

**Test.** `TestASuccessorTakesUpTheStandbysVerdict`, 48 outages over eight seeds. Without the fix five of the eight fail.

**Cost.** None was seen.

**What is left.** The older test still fails on 5 seeds of 150, at 51 to 64 ms. The one that was traced had [a write in flight](write-in-flight-slows-takeover.md).
