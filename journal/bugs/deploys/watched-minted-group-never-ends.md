# A minted group that was only watched never ended

**Found by** an independent tester (a model), reading the code. It was shown in the simulator only.

**How it showed.** A strict group was minted under a life span, never written, and watched across a deploy. Eight hours later the directory still listed it.

**Cause.** A deploy raises the version of a watched group. A group with a version was taken for one that had been written before its function had a span, and those stay.

**Fix.** A group counts as never written if it is empty and names no writer.

**Test.** The simulator's story "a minted group that nobody writes is watched through a deploy", which failed without the fix.

**Cost.** None.
