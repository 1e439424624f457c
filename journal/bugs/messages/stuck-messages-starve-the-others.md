# Messages to a group that was out starved a node's others

**Found by** an independent tester (a model), working on functions.

**How it showed.** 20,000 groups of one node had each sent to a receiver without a majority. Most messages between sound groups there hadn't arrived after 30 s.

**Cause.** A node has 1,024 places for attempts. One at a group that is out keeps its place for 5 s, and is made again at once.

**Fix.** One receiver gets an eighth of the places. One that has left an attempt unanswered gets a single attempt at a time, from other places, until it answers. Those don't count against their sender's other messages.

**Test.** `TestMessagesToAGroupThatIsOutHoldUpNoOthers`.

**Cost.** At most 128 attempts from one node to one receiver at a time. Thousands of different receivers that go out together still take the places once each.
