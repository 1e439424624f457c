# A restored message made its deleted receiver anew

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A `SendOr` to an erased player waited at the backup. In the new cluster it created her again, and never came back.

**Cause.** Only deleted groups that had mail are listed, and the backup looked at another receiver only once an attempt had had an outcome.

**Fix.** It now looks at every receiver that a saved sender names.

**Test.** `TestADeletedGroupIsSavedIfAMessageWaitsForIt`.

**Cost.** One export for each unlisted receiver.
