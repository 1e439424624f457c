# A watch that asked for its caller and the time was rerun only for another player

**Found by** an independent tester (a model), working on clients and connectors.

**How it showed.** Players at one entry watched whose turn it was, and all had the same result. When the time alone changed one's, she heard of it 8 s late.

**Cause.** They shared one held read, whose run was the first one's. The owner went on holding it while that result stayed the same, though the run had asked for its caller. A cut-off site did likewise.

**Fix.** A held read says whether it stands for several callers. If so, a run that asks for its caller answers it, and the entry then sends each watcher's own read.

**Not chosen.** Answering every such read at its first rerun needs no flag, but makes each personal watch ask again every second.

**Test.** The stories "the time changes the result of one of an entry's watchers" and "… of a cut-off site's watchers".

**Cost.** One flag in a call, from cluster version 9.
