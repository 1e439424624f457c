# Exports side by side took a node past its memory

**Found by** an independent tester (a model), working on limits.

**How it showed.** 200 exports of 7 MB groups took a 256 MiB edge to 411 MiB, and none got 429.

**Cause.** An export reserved nothing before it asked for its parts.

**Fix.** It takes 3 MiB of the budget for requests first.

**Test.** `TestExportsReserveTheirParts`.

**Cost.** A 256 MiB entry runs four exports at once, and refuses more. `backup` waits and repeats those.
