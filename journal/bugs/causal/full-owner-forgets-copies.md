# A full owner forgot the copies of a group that was in use

**Found by** the simulator, once chores had shifted the timing of a test. The earlier code fails it too, at take 39.

**How it showed.** A large causal group was written every 50 ms at an owner that was past its budget. One of its sites was sent a snapshot.

**Cause.** Just after its copies had been fed, the group had nothing under way, and was evicted. The owner's links to the copies went with it. A site renews only every 4 s, and by then the history had dropped the steps that it lacked.

**Fix.** A large group that has copies stays resident for 400 ms after its last use. 120 takes pass.

**Test.** `TestAFullOwnerFeedsItsSitesByChanges`.
