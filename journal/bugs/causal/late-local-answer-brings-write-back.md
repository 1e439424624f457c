# A late local answer made TypeScript keep a write that was saved

**Found by** an independent tester (a model), reading the clients' code.

**How it showed.** It was read in the code. The write counted as unsaved again, and its token tied the session to the cut-off site.

**Cause.** Passes on two connections may overlap, and an answer for a write that was no longer kept looked like a first one. While the test was written, it also showed that a flush stayed with an entry whose pass was unanswered.

**Fix.** A pass ends when another has got ahead of it. A flush counts an entry as tried even if its pass is still under way.

**Test.** "a late local answer doesn't bring back a write that is saved".

**Cost.** None.
