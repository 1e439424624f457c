# A group that has outlasted a site refuses its write when that is sent again

**Open. Found by** a developer (a model), as what [the fix for busy groups](busy-group-refuses-resent-local-write.md) left.

**How it shows.** A site takes a `local` write, stays out for over 200,000 of its group's writes, and loses its disk. The client's resend gets 410. So it does once the group has 2,000,000 records.

**Cause.** The group has had to forget IDs of that age, or it would soon refuse all writes.

**Options.** Keep a resend that brings a receipt for an operator, as the site's own copy would have been. Receipts aren't signed, so a player could fill the list that way. Not built.

**Test.** `TestAGroupThatHasOutlastedASiteTakesALocalWriteThatIsSentAgain` is expected to fail.
