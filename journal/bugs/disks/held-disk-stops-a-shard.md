# A disk that is held at the gate stops a shard of the directory

**Found by** take 1 of `TestRegionalsRestartWhileOthersAreGone`. It passed at 3943b588 and failed at the next commit, 04e644e5, which only refits placement's model less often.

**How it showed.** After both destroyed regionals had started on empty disks, a call to a sound group timed out for 20 s at one of them.

**Cause.** Six groups had lost most of their disks. So [the gate](../../decisions/old-disks/one-gate.md) let r5 in and held r11, as it must, and a held node plays dead. The group's shard of the directory was on those two, on r12, and on r4 and r10, which had lost power. Their surveys awaited r11, so r5 could not look the group up. The test never did the operator's part, and passed only while no call needed such a shard.

**Not fixed.** That test now plays the operator. If groups are lost, it demands that a disk is held, and that every group which can do without that node's word takes a write at a voter. It then gives the disk up as the guide says, and makes all its old demands. Its seeds, load, faults and limits are the same.

**Not chosen.** To let a survey do without a held node: its disk may only be unmounted, and hold a write that the restarted voters have forgotten. To revert 04e644e5, which would only hide this.

**What is left.** Such a shard stays stopped until the operator acts, which the guide now says. A fix might let the gate take a disk for some groups only.

**Test.** `TestSoundGroupsAnswerAfterADisasterThoughADiskIsHeld` is the old take 1, with no operator, and is expected to fail.
