# After an accepted loss, new writes take the versions of the lost ones

**Found by** an independent tester (a model), trying to break `accept-loss`. It is fixed.

**How it shows.** Every folder is put back, and the loss is accepted. Epochs and versions fall. A feed's reader that skips repeats kept 0 of 50 new writes, and got no 410. A causal session that had seen a lost write would wait, and then be taken as met.

**Cause.** `accept-loss` changed only the nodes' credentials. No group knew that it had gone back.

**Fix.** A header names the *history* in which its group last elected an owner: a hash of the stamp. All nodes were stopped, so each group needs an election, and the winner's opening write does what `recover` does (`Draft.goBack`).
Epoch, version and sequence number leap by the clock. Sessions that saw lost writes get `session_lost`, waiting messages become "may have run", and the feed gets a gap and a copy. The sweep that finds groups which owe their feed a copy finds the idle ones.
A group that is born afterwards leaps at its first write, since the lost history may have had one of its name.

A feed's cursor names its history too. One of another gets 410, and with `accept_gap` starts from the oldest change that is kept, or from its reader's last acknowledgement.

**Not chosen.**

- Storing the time of the stamp in the root. An owner would have to hear of it before its first write, while every node has the stamp before it connects.
- Having the shards' positions leap. They count bytes, so a leap would make a shard look full and drop all that a recent feed keeps.
- A hash of 32 bits. It took a replica from 512 bytes to 520. With 16, one stamp in 65,535 clashes with the last, and `accept-loss` then asks for another.

**What remains.** Headers can name a history only from cluster version 8. If the folders are from before that, groups leap at their first election after the upgrade is finished.

**Also mended.** `recover` stopped a feed's reader only if the surviving replica had been reporting. So it didn't for a group with no replica left. Now it does whenever the function has had a feed.

**Tests.** The stories in `sim/disks/goback.go`, the story "an edge returns after all other folders were put back, and the loss was accepted", and a tenth of the seeds with recoveries.
