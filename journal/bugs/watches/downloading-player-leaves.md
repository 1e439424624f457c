# A player who was downloading was taken to have left

**Found by** an independent tester (a model), working on attendance.

**How it showed.** `Left` ran in the middle of a result of 1.5 MB at 64 KB/s.

**Cause.** The entry's Ping waited behind the result, and a client that hears its entry has no cause to speak.

**Fix.** A client sends a heartbeat once 8 KiB have come since it last sent anything, at most once a second. That covers a backlog of small results too. It is a Cancel of no watch, which every release takes and none answers.

**What lost.** The entry could watch its send queue drain, but a proxy's buffer hides that. A Ping's answer would come late, and set the client's clock back.

**Cost.** At most one small message a second, from a client that receives 8 KiB in that time. Older clients still leave.

**Test.** The conformance story "a client that only receives sends a heartbeat".
