# A disk could change a block of a loaded module unnoticed

**Found by** the project's own [work on checksums](../../decisions/old-disks/checksums.md).

**How it showed.** A byte of a loaded module's copy was changed, and a call gave another number.

**Cause.** A node checked a module's files as it copied them, and mapped the copies from its disk. The kernel may drop their pages and read them again, unchecked.

**Fix.** On Linux the copies are files in memory. They count in full toward the third of a node's memory that is for modules, and a module that doesn't fit is closed, and checked again when a call opens it. Modules are no longer [cooled](../../decisions/functions/many-modules.md), since no page can be given back.

| way | against it |
| --- | --- |
| Lock the pages of warm modules | An ordinary process may lock 8 MB |
| Check the copies now and then, or after a call that has read from the disk | The changed native code has run by then |
| Check each page as it is first touched | That needs `userfaultfd`, which containers refuse |

**Tests.** `TestAChangedBlockOfALoadedModuleChangesNoAnswer`, `TestModulesWithLargeMemoriesKeepToTheBudget`.

**Keys** were suspected too, and are safe: the store checks each block whenever it reads it. We changed 1,207 places in a running edge's tables. It set its store aside, and all 800 values were read right.

**What is assumed.** Memory, swap and the program's own file give back what was put there. On macOS a module's initial memory is still mapped from a temporary file.

**Cost.** A Go module takes 15 MiB whether it is called or not, and a script 4. A 2 GB edge keeps 45 Go modules open, where it kept a hundred, and one of 256 MiB keeps 4, where it kept 24. A call of another first opens it: with eight called in turn on 256 MiB, on a busy machine, the median call took 40 ms, against 0.7 ms with three. That edge peaked at 168 MiB.
