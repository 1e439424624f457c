# Eight Go functions took a 128 MiB edge past its memory

**Found by** an independent tester (a model), who tried to break [the holding of modules in memory](../functions/changed-block-of-loaded-module.md). That change caused it.

**How it showed.** With eight one-line functions called in turn, the edge peaked at 135 to 150 MiB, where it had taken 92.

**Cause.** Four modules stayed open however small the budget. Each worker could load another beside them, and went on to the next before any had been closed.

**Fix.** Three stay open: the samples, a Go function and a script. A small node makes one load at a time, and the next begins only when the modules that made room are gone. The edge peaks at 115 MiB.

**Test.** `TestLoadsDoNotOutrunTheRoomThatIsMadeForThem`.

**Cost.** On a busy machine those calls took 80 to 120 ms, since most wait for a load.
