# A call in bulk outlasted its timeout

**Found by** the outside check, at seed 908 in `busy`, on a build with the race detector and a busy machine.

**How it showed.** Five calls had no answer 3 s past their timeouts. Four were in bulk, among 18 such calls at their entries in those seconds.

**Cause,** by reading. Calls in bulk wait with messages, in order and behind all others. Only the first job of a lane was held to its deadline, so a patient one hid those behind it.

**Fix.** Every lane is swept ten times a second, within each turn's limit on refusals.

**Test.** `TestACallEndsByItsTimeoutBehindPatientOnes`.

**Cost.** A pass over the waiting jobs each 100 ms. The fifth call came by WebSocket to a node that had restarted 1.5 s before, and wasn't traced.
