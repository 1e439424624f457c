# An import made a causal group of a function that had become strict

**Found by** an independent tester (a model), working on the operator's commands.

**How it showed.** A causal group was exported and deleted, so that its function could become strict. An import under a new name made a causal group, without a word, and one coin was spent twice.

**Cause.** An import created its group at the archive's level. Only with `--from` was that compared with the function's.

**Fix.** Another level is taken unasked only if it must have been chosen for that group: the code that wrote it is deployed here, and no version has had that level. Otherwise the import is refused until the group is created. An archive from the first release names no code, and [was let pass at first](first-release-import-makes-causal-group.md).

**Test.** "a level stays true", in `TestAdminCommandsDoWhatTheySay`.

**Cost.** A group with a level of its own needs `create` before it is imported beside other code.
