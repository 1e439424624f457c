# A crowd of players can fill a node's room for calls (open)

**Found by** a developer (a model), while giving budgets their [ceilings](../../decisions/overload/budgets-cost-their-largest-holders.md).

**How it shows.** About 100 players who keep calls waiting get every small call refused at a 256 MiB edge, and about 1,000 at 2 GiB. Calls of 300 KiB take 7 and 59.

**Cause.** The API can't take a call back from the node, so it can't free a call's room for a caller that holds less. An owner's pools don't take room back either.

**To try.** Let the entry end the largest holder's waiting call with `overloaded`, as one that may have been applied.

**Test.** `TestNoCrowdOfPlayersFillsTheRoomForCalls` is expected to fail.
