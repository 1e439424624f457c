# A deploy's first attempt undid a later rollback

**Found by** an independent tester (a model), working on the operator's commands. It was read in the code, and then shown by the test below.

**How it showed.** `deploy` gave up on a stalled request, repeated it and exited 0. The operator rolled back. The first request then arrived, and deployed the code again.

**Cause.** The tool took a deploy for safe to repeat, since the same code twice in a row changes nothing.

**Fix.** Each attempt names the version that it is to become, and the root refuses any other. After a rival's deploy the tool reads the versions and tries again. `players` and `conditions` had the same mistake, and now stop at an attempt of unknown outcome.

**Test.** `TestAnAttemptThatACommandGaveUpUndoesNoLaterChange` in `e2e`.

**Cost.** A deploy first lists the functions. `players` and `conditions` fail where a repeat might have worked.
