# One `logs -f` took an edge off a slow link

**Found by** an independent tester (a model), working on the system's limits.

**How it showed.** A function had logged 500 long lines at an edge on a link of 20 Mbit/s. While an operator followed the log, most calls there failed.

**Cause.** The edge answered with its whole log, 2 MB, ahead of beats and votes. The asker found it down, gave the question up, and asked for the same again four times a second.

**Fix.** A reader asks for pages of 32 KiB, and smaller ones if it asks many nodes at once. After three silent rounds it asks a node only in one round of eight. Any answer to an operator's question that is over 16 KiB, as to `calls` or `status`, yields to all other frames.

**Test.** `TestAFullLogComesWholeInSmallPages` and `TestAFollowerOfLogsSeldomAsksASilentNode`.

**Cost.** A full log takes up to 64 round trips. Lines from a node that was silent may come eight rounds late, which is 2 s in a small cluster.
