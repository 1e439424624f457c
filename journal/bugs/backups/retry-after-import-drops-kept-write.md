# A retry dropped a kept write that an import had brought back

**Found by** an independent tester (a model), working on the core.

**How it showed.** A group was exported with a kept write, which was then retried. An import of that file undid the run, and listed the write again. A second retry exited 0, ran nothing, and the write was gone.

**Cause.** A plain import keeps the group's request records, and the retry took the undone record for proof that the write had been applied.

**Fix.** A retry drops the write's record if that is from before the last import. One that the file holds is dated anew by the import, and so still counts.

**Test.** The simulator's story "an import undoes a kept write's retry".

**Cost.** None. It needs cluster version 7, which notes each import.
