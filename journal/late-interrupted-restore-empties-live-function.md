# Finishing a restore that was all but over empties groups that it had kept

**Found by** an independent tester (a model), working on restores. It is open.

**How it shows.** A function is restored, without `--overwrite`, into a cluster whose other groups have messages waiting for it. The restore is interrupted while it ends its holds, and run again with `--overwrite`. Of 100 senders, 11 to 14 lose all their writes, which no backup holds.

**Cause.** The released messages run, and so link their senders to the restored groups. `--overwrite` turns those back again, and must then empty what is linked to them. No other command ends the holds that are left.

**Done so far.** A restore that ends at this stage no longer advises `--overwrite`: it says what that would do, and that the holds lapse in a day. One that is killed says nothing.

**Left to try.** The cluster could record that a restore has reached its last stage, so that a rerun with the same backup only ends the holds. Or `--overwrite` could refuse to empty a group of a function that the backup lacks, unless that is named. Neither was built.

**Test.** `TestFinishingARestoreEmptiesNoGroupThatItHadKept` in `e2e`, expected to fail.
