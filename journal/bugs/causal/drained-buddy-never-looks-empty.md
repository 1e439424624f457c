# A drained buddy never looked empty

**Found by** an independent tester (a model), trying to break [the drain's count of pending writes](two-removes-lose-saved-causal-writes.md). That fix had caused it.

**How it showed.** Under causal load, `status` said that a drained edge still held replicas, and `drain` ended only by luck.

**Cause.** The buddy made an empty spool for each write that it was about to refuse, and counted it until the next tick.

**Fix.** It makes none.

**Test.** The simulator's story "a drained buddy's site goes on writing".

**Cost.** None. Its sites go on sending it their writes until their streams end.
