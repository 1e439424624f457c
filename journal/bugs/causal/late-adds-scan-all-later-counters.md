# A site's late adds stalled the owner's node

**Found by** an independent tester (a model), as what [the fix for joined counters](carried-counters-stall-owner.md) left.

**How it showed.** A cut-off site made 1,000 short counters under one key, and the owner 12,000. At the healing, another group of that owner gave no answer for 5 to 10 s.

**Cause.** Each late write decoded all its key's later retained values, though an add uses only the first. After a put had joined them, each add coded all their shares again. And a push's writes were merged in one turn.

**Fix.** An add reads only the first. A push commits in parts, each of which goes through about 30,000 values and shares.

**Test.** `TestALateAddCostsTheSameHoweverManyCountersFollow`. `TestAWritesLabourCountsTheCountersThatItGoesThrough` has the measure. Only the tester's script shows the parts.

**Cost.** One more read for each key of a merged write. A heavy merge takes more commits.
