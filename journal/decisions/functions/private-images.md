# A node runs its own copy of an image

## The problem
A node checked an image's files and then mapped them. A write to one afterwards reached the running node: changed memory gave wrong answers, changed code ran, and a file that was cut short killed the process.
Read-only files didn't stop root, or a tool that restores a folder in place. There was also a gap between the check and the mapping, and a module that was opened again wasn't checked at all.

## Options
| option | why, or why not |
| --- | --- |
| Read it into memory, or a sealed `memfd` | All 16 MB of a Go module would stay resident, where a call touches 6. A hundred wouldn't fit a 2 GB edge, nor five one of 128 MiB |
| A lease on the file, and a copy when it is broken | Linux only, and the kernel gives up waiting for a node that is paused |
| Check before each call | 16 MB a call |
| **Copy it to a file that has no name** | Chosen. Nothing can open it, and the system can still take its pages back |

Each file has its own checksum, taken of the very bytes that are copied or decoded. If the disk has no room, the copy goes to memory.
`TestChangingTheCacheDoesNotReachALoadedModule` overwrites, and then empties, every file of a cache under a loaded module.

## The price
- Loading the samples takes 18 to 21 ms on a busy machine. A module that was closed for lack of room takes as long, where it took 5 to 9.
- A Go module takes 16 MB of disk in each node that has it open, besides the cache's. The nodes of one machine no longer share its pages.
  So they no longer warm the processor's cache for each other. With several nodes on a machine, the samples' own code was 9.9% of the nodes' CPU, against 6.3% before. That is one profile of each, at different times, and the cause is my guess.
- A disk that changes a block under the copy is not noticed, just as for the program's own file.

## A script's exceptions
The host took a refusal for an exception if its text had a line that began with "at", as a stack's do. So a refusal of a Go function could be cut there, and logged.
The ABI now has `crash(text, trace)`, and `fail` is always a refusal.
