# A living group stayed listed as lost

**Found by** a seed with two bad disks, once a change to the messages' size had shifted its timing.

**How it showed.** `status` named a group as lost for good, and went on doing so, though the group answered every call.

**Cause.** The group had moved, and the directory hadn't heard yet. Most disks of the config that it had left were then lost. A node with a seat from before the move asked the directory, found no quorum there either, and never asked again.

**Fix.** A node asks again every 15 s about the groups that it names as lost, and looks over its seats anew if one proves to live (`groups/repair.go`).

**Tried first:** asking the old config's surviving voters for a later config. That mended the seed, but not the story, in which the only survivor has missed the move. Nothing that a node can ask at that moment tells the two cases apart, so the finding can't be final.

**Test.** The story "a group leaves two disks that are then lost…", with a mutant.

**Cost.** At most 16 questions to the directory in 15 s, on nodes that name lost groups.
