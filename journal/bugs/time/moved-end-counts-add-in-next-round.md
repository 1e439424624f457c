# A cut-off site's add was counted in the next counter

**Found by** an independent tester (a model), working on time. It came with [the moving of a cut-off site's ends](cut-off-site-falls-behind.md).

**How it showed.** A cut-off site added 500 with `AddFor` to a counter that the owner had begun, and was then frozen past that counter's end. After the cut, the next counter under the key had the 500. With no next one, the key came back.

**Cause.** An add names its counter by its end. When the site's time leapt, it moved every end in a write that had used the time, and so this one, which the owner had set by the right time.

**Fix** (`copies/time.go`). As it logs a local write, the site notes which effects set an end, and stores that with the write (version 7). It can't work that out at the leap, since its copy may have changed by then. Only those ends move, with the later adds that name them.

Two more mistakes had the same root:

- A plain `Add` that didn't ask for the time stayed behind when its counter's end moved, and was lost.
- An add that had begun a new counter, after the last had ended at the site, fell before the moved end. The site showed no counter until the owner had the writes. Such an add's own time now moves too.

**Tests.** Three stories in `time_counters_test.go`, each with a mutant.

**Wrong guess.** We took one take's 501 for a gap in this fix. No end had moved: it was [another bug](woken-owner-counts-ended-add.md). The first story now lets the woken nodes hear the time before anything else leaves them.

**Cost.** About a byte on the site's disk for each end that a local write sets.
