# Call-offs used up a player's rate

**Found by** an independent tester (a model), trying to break a fix of [late-write-passes-after-64-failures](late-write-passes-after-64-failures.md), and again by one who worked on clients. No release has it.

**How it showed.** A player whose app made its own IDs passed its rate for 5 s. The Go client needed 22 s to recover, and the fourth release's 4 s. After 35 s in a tunnel, with ten groups in use, it took over a minute.

**Cause.** Each failed write left a call-off, which counted as a call and went before the next write.

**Fix.** The next write [stops those IDs itself](late-write-passes-after-64-failures.md). A limit of 64 call-offs for each group was tried first, and only narrowed it.

**Test.** `TestAWriteThatIsRefusedForItsRateCostsNoFurtherCall`.

**Cost.** None of its own.
