# After a finished repair, the loss of one domain blocked unused minted names

**Found by** an independent tester (a model), checking records of clients' requests.

**How it showed.** A name is minted for five seats, two of them in one domain. One of the other three is wiped and rejoins, and the cluster is healthy. Then that domain goes down. The name's first call got `no_quorum` for the whole outage.

**Cause.** A name lapsed only once its seats could not outlast one more lost disk. Four of five can, but a domain may be two, and no repair covers an unused name.

**Fix.** A name that has lost one of five disks is *thinned*. It is born as a chosen one if it is shown to be unused, by the rules for [a lapsed one](repaired-disk-blocks-minted-names.md). Its seats already bear nothing unlisted once they know of the loss, so the directory decides between the two entries.
If that can't be shown, the directory is offered the name's own entry, as before.

**Not chosen.** Letting such a name lapse. One lost disk beside one outage would then block it, though three of its five seats are up.

**Test.** The story "a name loses one of five disks, and two more of its nodes go out after the repair". Two more of that beginning passed before the fix too: they demand service beside an outage, and no second group beside silent holders.

**Cost.** Such a name's first call takes a roll call of its seats, and up to 2 s more if one is silent. It is still refused if a disk is lost while the domain is already out, since its seats then have no majority.
