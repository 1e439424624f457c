# A backup ended an operator's hold

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A group was held for an hour during a backup. Its messages ran within seconds of the backup's end.

**Cause.** The backup's own brief hold replaced any but a restore's.

**Fix.** A hold in bulk shortens no other. The backup, and a restore's first look, use only that kind.

**Test.** The story "a backup holds a group that the operator has held for longer".

**Cost.** It needs cluster version 7. A restore that runs still ends every hold.
