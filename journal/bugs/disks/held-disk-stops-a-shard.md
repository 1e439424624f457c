# A disk that is held at the gate stops a shard, and calls to that shard's sound groups

**Found by** take 1 of `TestRegionalsRestartWhileOthersAreGone`.

**How it showed.** After two destroyed regionals had started on empty disks, a call to a sound group timed out for 20 s at one of them.

**Cause.** Six groups had lost most of their disks. So [the gate](../../decisions/old-disks/one-gate.md) let r5 in and held r11, as it must. The group's shard of the directory had two voters that had lost power, and their surveys awaited r11. An entry that had no route asked only its neighbours and that shard.

**Fix.** A call that has waited a second for the directory asks every regional, since one of them has a replica of each group. However many calls wait, about four a second do so in each lane.

**What still waits.** The shard itself, and so births in it, until the operator mounts that disk or gives it up. So does a group that needs two voters which have lost power and await the held node. Its disk may only be unmounted, and hold a write that they have forgotten.

**What failed.** We put the test back as it was before it had an operator, when it demanded a write of every group that has a majority of disks. Take 1 then failed on just such a group. So the test keeps its operator, and first demands a write of every other group at any entry.

**Not chosen.** To give the disk up for some groups only. That is [the root's loss](root-loses-write-beside-unmounted-volume.md) again.

**Test.** That one, and the story "a group's shard is stopped, and it is called at a far entry".

**Cost.** One small message to each regional, for each of those questions.
