# A deploy soon after a cut expired everybody's request IDs

**Found** by a tester, on real processes, in 2 of 2 tries. Bob's `add` was refused in a cut, and Ann's `put` went on the sheet. After the cut and a deploy, Bob's retry got 410, though its ID was 2.5 s old and had never run.
With Ann's clock 9 s fast, so did a third player's brand-new ID.

**Cause.** A sheet keeps only each key's last request. The repeat of one that it has replaced is harmless under the same code, by its stamp, but other code may do anything with it.
So a new era raised the group's horizon to the newest ID that any sheet had answered, and the horizon is for all callers and methods.

**Options.** A sheet could carry every ID of the last minute. At ten writes a second that is 15 KB a player, where a sheet allows 2. The group could keep a date for each caller, which is one more key for each player, with its own expiry.

**Fix.** The group already has that date for a player: the stamp of the player's own key. A sheet now also names the methods that it has answered. An unrecorded ID expires only if it is old enough, its method is among those, and its caller is a server or has a stamp as high.
An import still raises the horizon, since its keys have no stamps. Most IDs are newer than the group's newest record, and cost no read.

**Test.** The story "a player's write that a sheet has replaced comes again after a deploy, beside as old ones that never ran".
