# A first-release store with a torn manifest was set aside

**Found by** an independent tester (a model), reading the store's upgrade.

**How it showed.** A store of the first release whose manifest ended in half an edit, as after a power cut, was taken for damaged. Its node rejoined empty.

**Cause.** That release kept no [tally](../../decisions/old-disks/damaged-stores.md) of what it had flushed. So the upgrade refused any manifest that it couldn't read to the end, since one that has lost durable edits opens with a hole.

**Fix.** The upgrade tells the two apart. The bad edit must be the last, and lack its end or have zeros there. And Pebble's logs must go on from the last whole edit with no write missing, as they do after a tear: Pebble acts on an edit only once it is durable.

**Wrong guesses.** I first asked for the log that the last edit names, but in opening Pebble names one that it never makes. And sequence numbers alone miss a lost table: an ingested one has its number before the flush that makes way for it.

**Test.** `TestAStoreOfTheFirstReleaseOpensAfterAPowerCutInItsManifest`. `TestATearInAnyEditOfAManifestPasses` tears each edit as it is written. `TestACutInAManifestThatLeavesAHoleIsNotTakenForATear` cuts each afterwards, with the tally as the judge.

**Cost.** The check reads the first numbers of Pebble's edits by itself. A manifest that was cut inside its last tables' edits, with no batch after them, opens as an earlier state, which peers expose as any old disk. A tear that leaves stray bytes, or zeros before written ones, still counts as damage.
