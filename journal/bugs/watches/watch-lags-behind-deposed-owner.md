# A watch showed nothing for 9 s at a deposed owner

**Found by** an independent tester (a model), working on watches.

**How it showed.** An owner was cut off from all but the watcher's entry. Another node took the group and wrote, and the watch stayed silent.

**Cause.** A held read makes its owner send nothing, so it never learned that it was deposed. The entry still found it up.

**Fix.** While it holds reads, an owner probes its voters twice a second. If one is out of reach it has the others confirm it, and if too few are left it sends the reads back.

**Test.** The story "a watch is held by an owner that only its entry can reach", with and without a majority left.

**Cost.** Two probes a second for each voting node, shared by all groups. While a voter is out, two confirmations a second for each watched group.
