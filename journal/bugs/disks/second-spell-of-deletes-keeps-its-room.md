# The room of a second spell of deletes never came back

**Found** by `TestWhatIsDeletedLeavesTheDisk/slots`, which failed 7 of 320 runs on a busy machine. It passed within a second, or was still short after a minute.

**How it showed.** A store of 1,137 KB, of which a tenth was left, stayed at 289 to 596 KB. With twelve copies of the test on two cores, 6 of 180 runs ended so. In each, no compaction was running, and the count of freed bytes stood at 100 to 278 KB.

**Cause.** On a slow machine a layer retired amid the deletes, so the store was rewritten once before they had ended. The rest then never reached the threshold, for two reasons:

- The count left out tombstones, while the size that it was compared with had them. A tombstone is as long as its key, so up to twice as much was unused as the count said.
- Below 256 KiB nothing was rewritten, which is more than a small store holds.

The first guess was a lost wake-up. That was there too, though no failed run showed it: a layer that came just as a compaction ended began no other. And deletions were counted before Pebble had them, so a compaction could take their count and leave their keys.

**Fix.** Tombstones count. The floor is 64 KiB. A layer carries its own count, which is added once Pebble has the layer. A compaction looks again after it has ended.

**Test.** The cases "slots, in two spells" and "keys, in two spells" put the rewrite there on purpose. Both failed before the fix. After it, all five cases passed 324 runs, twelve at a time on three cores.
