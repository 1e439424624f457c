# Some traces' times were misread

**Found by** an independent tester (a model), working on the commands.

**How it showed.** `time (minutes)` was read as seconds. Times of day that passed midnight were reordered. `CET` and `CEST` counted as one zone, so 2 minutes became 62.

**Cause.** A unit that Go's durations don't know was ignored. Times of day have no day. A zone's abbreviation has no known offset, and was taken for UTC.

**Fix.** Units are known by their usual names, and any other is refused unless the times are Unix times. A track that is in order but for a fall of over 12 hours is refused.
Wrapping it would be a guess, since nothing says on which day the other players' tracks begin. Times in a named zone are compared only with others in that zone.

**Test.** `TestATimeIsReadRightlyOrRefused`.

**Cost.** A file of two rows in reverse order, over 12 hours apart, is refused too. A shuffled track that passes midnight is still misread: nothing tells it from one that lasts all day.
