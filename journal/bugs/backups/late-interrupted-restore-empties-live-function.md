# Finishing a restore that was all but over emptied groups that it had kept

**Found by** an independent tester (a model), working on restores.

**How it showed.** A function was restored, without `--overwrite`, into a cluster whose other groups had messages waiting for it. The restore was interrupted while it ended its holds, and run again with `--overwrite`. Of 100 senders, 11 to 14 lost all their writes, which no backup held.

**Cause.** The released messages ran, and so linked their senders to the restored groups. `--overwrite` turned those back again, and then had to empty what was linked to them. It took every function that the backup lacked for one that was newer than the backup.

**Fix.** A restore records its progress in the root, under its barrier. Two things follow from the record.

- If a restore of the same backup had put every group in place, the next only ends the holds. That part of the record lapses after a day, as the holds do.
- The record names the functions that a restore has kept whole. A later one that would empty a group of those stops before it changes anything, and asks for `--linked keep` or `--linked empty`. It looks again under its holds, and names a group that was linked in between.

Each alone falls short. The first misses a restore that is killed just before it exits, or in which a group failed. The second leaves an interrupted restore with no way to finish that loses nothing.

`status` reads the record too. It used to say nothing of an unfinished restore, whose holds stop all messages for a day.

**What wouldn't work.** Asking before any other function's group is emptied. Turning a cluster back past a deploy is the documented use of `--overwrite`. Letting a plain rerun end the holds would make the advised `--overwrite` after it a second restore.

**Tests.** `TestFinishingARestoreEmptiesNoGroupThatItHadKept` and `TestASecondRestoreAsksBeforeItEmptiesAFunctionThatTheFirstKept` in `e2e`. The first used to let a finished restore stand for a killed one, and now kills one. The second has that sequence, which is now refused.

**Cost.** Three writes to the root. Beside a kept function, `--overwrite` reads the other functions' groups twice. After a restore in which a group failed, `--linked keep` loses what the released messages did. The restores of earlier releases left no record.
