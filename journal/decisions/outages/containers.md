# A node in a container

## The problem

A cgroup's limit on memory covers all its processes, and Go doesn't read it. Without a flag, a regional assumed 16 GiB in any container.
A compiler is a child process, which peaked at 105 MiB for the samples and may take 768. The budget allowed 64 for each, and counted none. So a deploy could get a small node killed.
Under a quota of CPU the crew took the host's idle cores for its own, and would have run the process into the quota's pauses. The sizes were measured; the kill and the pauses were found by reading.

## Choices

| question | chosen | not chosen |
| --- | --- | --- |
| The default budget | The kind's usual one, or the limit if that is less | The limit itself. It may be a slice's, which many services share, so each would take all of it |
| Reading the limits | `procfs`, which the node has already, finds the folders of either version. The least limit up the tree counts | A library for cgroups. By our recollection those either manage them too, with many dependencies, or read only the real root, which a test can't make |
| Room for a compiler | 112 MiB, or its size once that is more, is taken from the collector's limit. Another starts only if it fits | Fewer compilers for every node, which would halve the speed of an empty edge's start though its memory is free |
| One that doesn't fit the budget | It runs alone | To refuse it. A module that one node accepts must load on all |
| One that doesn't fit the cgroup | The node ends it, says why, and tries again later | To leave it to the kernel, which may kill the node, or the whole container |
| The crew's spare cores | The idle ones, but no more than the quota's unused part | Go's own count, which is rounded up to two, and stands still once it has been set |

The node looks at a compiler every 5 ms and keeps 8 MiB back. Memory that the kernel holds for sockets isn't counted, so the kernel may still be first.

## The image

`packaging/image` puts the static program and Mozilla's root certificates in one layer, with go-containerregistry. It has no base image, so it needs no registry, and no time in it, so the same program gives the same bytes.

## Not tried

No real runtime, limit or quota. The tests read trees of files that they make, run `dd` as a compiler that grows, and run the image's program from a folder into which they have unpacked it.
