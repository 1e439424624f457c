# A regional that stalls as it sends can deliver a request late

**Open,** with no fix. **Found by** a developer (a model), while fixing the wider bug.

**How it showed.** In the simulator, a regional pauses just after it has asked a group whether a request is wanted. Another regional sends that request, and the next. The first wakes within a second, and sends its own copy.

**Cause.** Nothing can be checked between [the group's word](paused-regional-sends-undone-request.md) and the service's receipt. By reading, the same holds for a pause of any length after the last check, and for a restore meanwhile.

**Why there is no fix.** Take two runs in which a regional falls silent just after its last check. In one it has died, and in the other it has stalled, or its packet is delayed. No other node can tell them apart. If the group never goes on without that regional, one death stops its requests for good. If it goes on after any wait, it does so in the second run too, and a stall that is a little longer delivers the copy last. Only the service can refuse that copy, and it can: the key is the same.

**Test.** `TestARegionalThatStallsJustAfterItsGroupsWordKeepsTheRequestsOrder` is expected to fail.
