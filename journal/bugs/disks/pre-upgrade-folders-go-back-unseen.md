# Folders that went back to before an upgrade's end were served

**Found by** an independent tester (a model), trying to break the stop of folders that [go back together](most-volumes-go-back-unseen.md).

**How it showed.** Every folder was copied before `upgrade finish`, and put back after a later write, with no boot. A count of 101 read 1.

**Cause.** A node said that it had gone back only from cluster version 7, since earlier releases can't read that in a vouch. But the version had gone back with the disks.

**Fix.** At an earlier version it sends an empty vouch just ahead of each real one. Earlier releases ignore a vouch that names no run.

**Not chosen.** Withholding the vouch would let one old disk stop its restarted peers while any voter is out. And a peer's release is known from the catalog, which goes back too.

**Test.** The story "every folder goes back to before an upgrade was finished", with its mutant.

**Cost.** One more small message with each such vouch.
