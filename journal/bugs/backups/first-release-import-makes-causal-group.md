# An export of the first release made a causal group of a strict function

**Found by** a developer (a model), reading [the fix for later archives](import-makes-causal-group-of-strict-function.md).

**How it showed.** An archive of a causal group that named no code was imported under a function that had always been strict. It made a causal group, without a word.

**Cause.** A level that the function had never had was taken for one that had been chosen for the group. But such an archive may be from any function of any cluster. `tagalong import` also fills in a guess at the code, which the node took for proof.

**Fix.** An archive that names no code, or only a guess, creates a group at its function's level or not at all.

**Test.** "a level stays true", in `TestAdminCommandsDoWhatTheySay`, over HTTP and by the command. Each half failed by itself.

**Cost.** A group with a level of its own needs `create` before such an archive is imported. So does one that was exported before its first write. A restore is not affected.
