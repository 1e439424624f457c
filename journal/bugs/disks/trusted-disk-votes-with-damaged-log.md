# A trusted disk voted though the last record of its log was damaged

**Found by** an independent tester (a model), working on the core and the disk.

**How it showed.** Under `--trust-disk`, r1 and r2 saved a write. After a power cut a bit of r2's last record flipped. r2 and r3 came up first, and the write was gone for good.

**Cause.** The store takes a bad last record for a torn one, and leaves it to the peers to expose the disk. A trusted disk excuses the one peer that could.

**Fix.** The store looks for any trace of the record at which its replay stopped: either half of its label. If there is one, it deletes the node's note of the store's birth. The guard then takes it for a copied folder, which has no excuses without a whole watermark. That is part of the recovery's own commit, so a kill during the start hides nothing.

**Not chosen.** A checksum for each sector. A sector that the write never reached holds any old bytes, so a torn record still couldn't be told from one with a sector of rubbish.

**Test.** `TestAStoreThatDropsItsLastRecordForgetsItsBirth` flips each part of the record.

**Cost.** A power cut that really tears a record has that node await an absent voter, as it would without the flag. A record that has lost its label too needed [a second fix](trusted-disk-votes-with-zeroed-log-end.md).
