# A group is lost with most of its next voters, once one of them owns it

**Found by** the developer who let old voters [take a move back](move-to-dying-edges-loses-group.md). It is not fixed, since no fix is safe.

**How it shows.** One of a move's next voters owns the group, and most old voters hold a state of its ballot. That owner is then lost, with enough others to be most of the next voters. The group never answers again, though its old voters may hold every write.

## The proof

A group moves to C, D and E. Any protocol must at some point let C and D commit alone, or no move would end, and no node could be drained. Take a run in which it does, and in it the last message from another node that C and D need for that.

| | run 1 | run 2 |
| --- | --- | --- |
| at first | That message is sent. Nothing more from C or D reaches any other node | the same |
| then | It arrives, and they acknowledge a write | They are destroyed before it arrives |
| then | They are destroyed | |

All the survivors see the same in both. In run 1 they lack an acknowledged write, so any answer would be wrong. So they must refuse in run 2, in which they hold every write.

Today that message is the old voters' answer to the new owner's opening write. Another round, such as committing the end among the old voters too, would pass our test. But the same two runs begin at that round's last answer, and moves would be slower.

**What it costs.** The group depends on its next voters from one answer before they know it. The same two disks, lost just after, are plainly its majority. `status` names the group as lost, and `remove --dead` doesn't cause this without `--lose-groups`. The operator can then [recover](../../decisions/old-disks/recovery.md) it from an old voter, at the risk of run 1.

**Tests.** `TestAGroupOutlivesItsNextVotersOnceOneHasTakenItOver` is run 2, and is expected to fail. The story "a next voter takes a move over, and ends it with just one other" is run 1. In the protocol's model, old voters that go on without that owner lose a committed write: that is the mutant "a move is taken back without its owner".
