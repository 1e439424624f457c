# Two removals at once stopped all births

**Found by** an independent tester (a model), working on the operator's commands.

**How it showed.** Of four regionals, two were removed side by side. Both drained for ever, and first calls timed out.

**Cause.** Each command counted four active regionals, in its entry's copy. It counted dead ones too.

**Fix.** The root refuses a drain that would leave fewer than three active regionals. The command counts only those that answer.

**Test.** `TestADrainGoesByTheRoot` in `e2e`.

**Cost.** A regional's drain first asks every node for its status.
