# A token that began past all dates was accepted

**Found by** an independent tester (a model), working on access.

**How it showed.** A signed token with an `nbf` of 1e19 let its player in.

**Cause.** The number overflowed the library's date.

**Fix.** Such an `nbf` has not come yet.

**Test.** `TestATokenThatBeginsPastAllDatesIsRefused`.

**Cost.** None.
