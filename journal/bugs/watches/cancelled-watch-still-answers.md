# A cancelled watch still answered

A second independent tester (a model) found the same bug as in [cancelled-watch-answers-again](cancelled-watch-answers-again.md), which has the cause, the fix and the test.
