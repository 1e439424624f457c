# A group is lost with most of its next voters, once one of them owns it

**Found by** the developer who let old voters [take a move back](move-to-dying-edges-loses-group.md).

**How it shows.** One of a move's next voters owns the group, and most old voters hold a state of its ballot. That owner is then lost, with enough others to be most of the next voters. The group never answers again, though its old voters may hold every write.

**Cause.** That owner was free to end the move, and to commit writes on the lost disks alone. The survivors are the same whether or not it did, so if they went on they might serve a state that lacks an acknowledged write. Only a command by which an operator takes that risk could bring the group back, and there is none.

**Test.** `TestAGroupOutlivesItsNextVotersOnceOneHasTakenItOver` is expected to fail.
