# The mailbox let a player create groups without limit

**Found by** an independent tester (a model), working on the examples and recipes.

**How it showed.** 400 offers to made-up players created 801 groups in 11 s.

**Cause.** Each offer sends to two names that the player chooses, and [no player was charged for a group that a message creates](../security/messages-create-groups-for-free.md).

**Fix.** A mailbox makes 25 offers in five minutes, which comes to the platform's own 600 groups an hour.

**Test.** `TestAPlayersOffersCreateFewGroups`.

**Cost.** That limit.
