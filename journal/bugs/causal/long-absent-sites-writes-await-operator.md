# A long-absent site's writes wait for an operator

**Open. Found by** a review (by a model) of this journal.

**How it shows.** A site acknowledges writes, and is then out for over 200,000 of its group's writes. When it returns they are [kept](../../decisions/bounded-and-causal/kept-writes.md), and take no effect until an operator retries them or their clients send them again. That goes for early answers too, if the site's buddies were out as long.

**Cause.** The group has forgotten IDs of that age, so it can't tell these writes from repeats. When it forgot none, it filled up and refused all writes.

**Test.** `TestAWriteFromALongAbsentSiteNeedsNoOperator` is expected to fail. It checks the owner's rule, with no network.
