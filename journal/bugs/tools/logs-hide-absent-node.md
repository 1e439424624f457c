# `logs` passed a partial answer for whole

**Found by** an independent tester (a model).

**How it showed.** A player's call had crashed at an edge that was then paused. `logs` printed nothing, and exited 0.

**Cause.** The stream had no record for a node that gave no answer.

**Fix.** It has one, which the command prints on standard error. It still exits 0, since some edge is always out. When following, a node is named once it has missed three rounds. `status` and `failed` named theirs already.

**Test.** `TestWhatOperatorsTypeAndReadIsTakenAsMeant`.
