# A game with life spans can seldom be restored in place

**Found by** a reading of [the fix that refuses such a restore](restore-drops-ended-groups.md). It is open.

**How it shows.** Some group of the backup has ended since, or has been deleted after sending messages. `restore --overwrite` refuses before it changes anything. The operator needs a new cluster, or must give up what those groups held with `--skip-ended`.

**Cause.** A deletion is final in the directory, in the first voters' tombstones, in the horizon of minted names, and for every sender that has heard of it.

**Tried.** Nothing has been built.

**Fix to try.** Let a restore's birth replace a deleted entry, as a chosen name with a new birth number. Tombstones are keyed by the name alone, so they would have to hold that number. A minted name would have to go by the directory's entry and not by its own voters, also at a node that has missed the restore.

**Test.** `TestARestoreInPlaceBringsBackAGroupThatHasEnded` is expected to fail.
