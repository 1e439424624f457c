# Held reads kept their heads uncounted

**Found by** an independent tester (a model), working on access.

**How it showed.** One player's held reads, each with 62 KB of short header lines, took a 256 MiB edge to about 500 MiB.

**Cause.** A call gave back its head's charge along with its body's, though its handler kept the parsed head while it waited.

**Fix.** The call's ticket takes over the head's charge.

**Test.** `TestAHeldReadPaysForItsHead`.

**Cost.** None for heads under 12 KiB.
