# A replay's plot drew a median of 7.5 ms at 10

**Found by** an independent tester (a model), using the pages in Chromium.

**How it showed.** With a radio of 1 ms, the median lay on the lower edge of the plot, with no word of that.

**Cause.** Each plot had fixed limits.

**Fix.** A scale grows by powers of ten until it holds every value. The first draft never ended, because a call with no answer has an endless latency; that stays on the upper edge.

**Test.** `TestAPlotsScaleHoldsEveryValue`.

**Cost.** None.
