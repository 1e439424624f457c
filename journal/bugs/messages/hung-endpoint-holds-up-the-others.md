# Large requests to hung endpoints held up those to a sound one

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** 300 groups of one edge each sent 120 KB to two silent endpoints. Other groups' requests to a sound one waited for over 5 s.

**Cause.** Each endpoint had a share of a node's places for attempts, but could take all of their 16 MiB.

**Fix.** An endpoint may hold half of what is still free, of both places and bytes. A fixed share would only have raised the number of hung endpoints that it takes.

**Test.** `TestHungEndpointsLeaveRoomForAnother`.

**Cost.** One endpoint alone gets a third of the 16 MiB.
