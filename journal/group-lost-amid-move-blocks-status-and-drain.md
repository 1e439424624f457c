# A group that is lost amid a move holds up `status --wait` and drains

**Found by** an independent tester (a model), working on the core. It is open, and a gap in [an earlier fix](lost-group-blocks-status-wait-and-remove.md).

**How it shows.** Two edges are lost for good while groups are moving to them. Some groups never answer again, but `status` says that they are being repaired, and doesn't name them as lost. `status --wait` fails, and a drain of a node with one of their seats never ends. Of 22 silent groups, 19 were named.

**Cause.** Their seats hold a joint or new config that has lost its majority, and that was never published. The directory's older entry still has a quorum. So `checkStranded` takes the seat to be out of date, and the search of the directory, which alone names lost groups, sees nothing wrong. If the old voters are all alive, the data is whole on their disks, and still out of reach.

**Tried.** A seat counted itself a remnant if its config had no quorum and a higher number than the directory's. That ended the repair, but the group was still not named. And it is wrong: a joint config may have reached only the owner, and then the other old voters carry on without it. A drain would advise giving up a disk of a group that can recover. `TestAGroupIsNotLostByAJointConfigThatOnlyItsOwnerHas` fails with that change.

**What a fix needs.** No seat can tell alone. It would have to ask the surviving voters of both configs, and find that no quorum is left under any config that they hold. Nodes would also have to name the groups that they find so. That is a new exchange between nodes, and hasn't been tried.

**Test.** `TestAGroupThatIsLostAmidAMoveHoldsNothingUp`, which is expected to fail.
