# A regional that stalls as it sends can deliver a request late

**Open.** **Found by** a developer (a model), while fixing the wider bug.

**How it showed.** In the simulator, a regional pauses just after it has asked a group whether a request is wanted. Another regional sends that request, and the next. The first wakes within a second, and sends its own copy.

**Cause.** Nothing can be checked between [the group's word](paused-regional-sends-undone-request.md) and the service's receipt. By reading, the same holds for a pause of any length after the last check, and for a restore meanwhile.

**Fix.** None was built. Only the service could refuse that copy, and it can: the key is the same. To hold a group's next request until the first regional has answered would stop it whenever one dies.

**Test.** `TestARegionalThatStallsJustAfterItsGroupsWordKeepsTheRequestsOrder` is expected to fail.
