# A watched causal group that nobody had written was migrated

**Found by** an independent tester (a model), who tried to break recent fixes to groups.

**How it showed.** After a deploy, the migration ran on an empty room that a client was watching. It failed there, and so the room's first write got 422.

**Cause.** A group counted as new only at version 0, and a deploy raises the version of one that is watched.

**Fix.** It is also new if it holds nothing and has never recorded a request. That guess [later gave way to a flag](../backups/restored-empty-causal-group-migrates.md).

**Test.** The story "a causal group that nobody has written is watched through a deploy", and its mutant.

**Cost.** None now.
