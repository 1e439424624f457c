# After a restore across a migration, a patch stopped its group

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A restore turned the code back to before a step, and emptied a newer player. Her dump was then patched in, with exit 0, and every call to her group got 422.

**Cause.** An empty group takes the file's version as its writer, so the file's steps were compared with themselves.

**Fix.** A patch is refused if it would take the group ahead of its code.

**Test.** `TestAPatchCantTakeAnEmptiedGroupAheadOfItsCode`.
