# Settings couldn't be changed beside a cut-off regional

**Found by** an independent tester (a model), trying to break [an earlier fix](../deploys/late-deploy-undoes-rollback.md).

**How it showed.** With the first regional cut off, `players` and `conditions` with `--dir` failed every time, though the root was well.

**Cause.** That fix had them make a single attempt, at the first node that says it is ready. A cut-off one does.

**Fix.** A change that isn't safe to repeat goes on to another node after a refusal that has applied nothing. That helps `rollback`, `import` and the commands for credentials too.

**Test.** `TestAChangeThatIsMadeOnceGoesOnOnlyPastAttemptsThatAppliedNothing`.

**Cost.** None.
