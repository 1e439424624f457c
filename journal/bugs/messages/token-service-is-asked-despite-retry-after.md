# A token service that said 429 was asked again every 2 s

**Found by** an independent tester (a model), working on outside services' specifications.

**How it showed.** Told to wait for 120 s, the regionals fetched 40 times in 20 s.

**Cause.** Any failed fetch was repeated after 2 s. The record of a failure was also dropped whenever another endpoint first needed a token.

**Fix.** The next fetch waits for the refusal's `Retry-After`, up to five minutes, and the record is kept until then.

**Test.** `TestATokenServiceIsLeftAloneForAsLongAsItAsks`.
