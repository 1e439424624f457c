# A trusted disk voted though the end of its log read as zeros

**Found by** an independent tester (a model), checking records of clients' requests.

**How it showed.** As [with a flipped bit](trusted-disk-votes-with-damaged-log.md), but the whole of the last record was zeroed. An acknowledged write was lost, in 5 runs of 5.

**Cause.** That fix looks for the record's label. With the label gone, the block passed for one that had never been written, or for what an earlier pass had left.

**Fix.** Under `--trust-disk` the store keeps the rest of its log blank, with a pattern that is neither zeros nor ones. It blanks both files as it opens, and each file once Pebble has its records. Anything else where replay stops is a ragged end, but for a whole label of an earlier record, which a crash before the blanking leaves.

**Not chosen.** Looking only for zeros. That needs no second write, but misses a sector of rubbish, and takes a value of zeros for damage.

**Test.** `TestATrustedStoreShowsAnyDamageToTheEndOfItsLog` tries three kinds of rubbish, and crashes with none.

**Cost.** With that flag the log is written twice, the second time in bulk and beside the turns. We have not measured what that does to syncs. A drive that drops a synced write whole still leaves no trace: the flag rules that out.
