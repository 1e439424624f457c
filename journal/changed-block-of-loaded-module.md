# A disk may change a block of a loaded module unnoticed

**Open.** Found by the project's own [work on checksums](checksums.md). `TestAChangedBlockOfALoadedModuleChangesNoAnswer` shows it, and is expected to fail.

A node checks a module's files as it copies them, and maps the copies. The kernel may drop their pages and read them again, and a disk that returns other bytes then changes a call's answer.

| way | against it |
| --- | --- |
| Keep the copies in memory | A Go module has 9 MB of code. A 2 GB edge keeps a hundred ready, and a 256 MiB one 24, so they would take half of the first and nearly all of the second |
| Lock the pages of warm modules | An ordinary process may lock 8 MB |
| Check the copies now and then | It finds the damage after the wrong answers |

The node's own program is mapped from the same disk in the same way. A file system with checksums, such as ZFS or Btrfs, covers both.
