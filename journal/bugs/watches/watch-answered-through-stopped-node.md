# A watch froze after the stop of a node that was neither its entry nor its owner

**Found by** an independent tester (a model), stopping nodes cleanly under load and forced moves.

**How it showed.** After 4 of 29 stops, a strict group's watch showed an old result for 6 to 8 s, until its window ended.

**Cause.** A repeated call is answered through the last node that passed it on. An entry that is told to wait looks out only for the owner's failure, and for gaps in the owner's frames. So an answer that was lost at a third node was never missed.

A trace of two lags on real nodes showed one more step. A stopping node passed a held read on, and the entry repeated it. The repeat reached the new owner first, and the entry was told to wait. The older attempt came 3 to 6 ms later and took the repeat's place, with its way back through the stopped node.

**Wrong guesses.** Holding a read while its result stays the same isn't the cause: one traced watch changed with every write, and the stories name no result. No showing was dropped either.

**Fix.**

- An entry whose word to wait came through a third node repeats the read after a second. That is an ordinary repeat: it is within a busy node's budget, and tries the next seat, so it soon reaches the owner directly if it can.
- At the owner, an attempt that is answered through a third node never replaces one that is answered directly. It may hold one of each.

**Not chosen.** The entry could repeat the read at a verdict on the third node. But a quick restart need bring no verdict, and the entry sees no gap if a frame is lost between the other two. Answering both ways would double large results, and not help beside a cut link.

**Test.** Five stories in `passedwatch_test.go`, and the mutants "an entry trusts a held read's way back" and "a relayed read displaces a direct one".

**On real nodes.** Two clusters shared three cores. Before the fix, 4 watches lagged in 34 stops, and took up to 8.2 s to settle. After it none was 3 s behind in 77 stops: all settled within 1.1 s after 75 of them, and within 2.7 s after the other two, which were not traced.

**Cost.** Up to one repeat a second for each read whose entry can't reach its owner, each of which may also ask the directory. Other watches pay nothing.
