# A hundred modules on one edge

Modules have since been [moved into memory](../../bugs/functions/changed-block-of-loaded-module.md), and an edge keeps fewer than this says.

## The problem
`tagalong init` leads to one module for each function. An edge of 2 GB kept eight in Go and ten in TypeScript, and a miss took 40 to 90 ms:
with 20 called evenly, 2% of calls were in time. A start with 50 functions and an empty cache took 51 s.

Raising the budget would have hidden it for a while. A Go module in use took 18 MiB, so a hundred would fill the box, and 36 MB of disk.

## What a load did
The engine decoded and validated every function's body and kept it, read the native code into private memory, and summed it. We had summed it too,
and then compared it with a second copy, which we mapped in its place. A call needs none of that but the mapping.

| option | why, or why not |
| --- | --- |
| A larger budget | 1.8 GB for a hundred |
| Fork the engine, to load code from a mapping | A compiler of ours to keep, for one function's worth of change |
| Write the engine's cache file ourselves | It would still read the code, and we would depend on the file's format |
| **Load an outline, and swap in the real code** | Chosen |

The outline is the module with each body replaced by `unreachable`. It has the same types, table, globals and names, so the engine lays out an instance the same way, and
stack traces still name functions. Two private fields, the code and the offsets of its functions, are then set by reflection. If a release of the engine renames them, every test that loads a module fails.

Code from another engine or processor must never be swapped in. The engine names its cached outline by both, so if it has to compile the outline anew, the image is rebuilt.

| the example's Go inventory: 2,180 functions, 13 MB of code | before | now |
| --- | --- | --- |
| load, with every byte verified | about 90 ms | 10 to 12 ms |
| load again in the same process, unverified | the same | 5 to 9 ms |
| heap | | 0.7 MB |
| resident after a call, heap included | 18 MiB | 6.5 MiB, of which 5.6 are clean pages of files |
| disk | 36 MB | 16 MB |

The heap is the engine's tables, and no part is over a quarter of it, so I left it. Modules are loaded and verified when a node hears of them, and so on no call's path.

## The wrong guess: mapped code is nearly free
With the outline in place, one small call still made **12 MB** resident. Linux had cached the file in large pages, since it was written in one piece, and maps a whole one at a touch.
Written 16 KiB at a time it takes 5.6 MB, and 4 KiB at a time the same: the rest is the kernel's mapping of 64 KiB round each fault, which a process can't turn off.
Reading ahead makes large pages too, so it is turned off for these files. I haven't measured that after a reboot.

Those pages come back in 0.6 to 0.9 ms a call, where a load takes ten times that. So a node that is short of room first *cools* modules, by dropping their pages, and only then closes them.

My first try on 128 MiB kept 16 open, and had a call hold one of the node's two places on the workers while its module loaded. With 20 functions, 12% of calls were in time.
A call now waits for its module first, and 24 stay open. I changed both at once, and 20 now fit, so that run says nothing of a small node with more than 24 in constant use.

## Scripts share one engine
A TypeScript module is the same engine with other data. Images are keyed by the module without its data: a build links the files of an image that has the same code, and
a node opens them once. A hundred scripts take 1.5 MiB each, and a deploy compiles nothing.

## An empty cache
Compiling a Go module takes 2 s of CPU, so 50 can't be done in 5 s on four cores. Fetching native code from a peer would have each node trust another's metering, and move 13 MB a function.
Go modules share most of their runtime, but with other addresses in every body. So the node stops waiting: it is ready after 3 s, and compiles first what is asked for.
Until it has a module it passes those calls on, and placement moves no such group to it. `status` says that it is still compiling.
Calls of a group that it already owns do wait, for the build under way and then their own.

The cache kept the newest 64 images, so with more functions each start compiled some. A node now locks those that it has deployed, and 64 others are kept.

## Results
`tagalong bench go ts small-go small-ts`: 500 calls/s at one edge, half lists of 20 items and half writes. Four nodes and the load share four cores of a busy machine. One run each.

| | in time | p50, p99, ms | CPU a call on all nodes, µs | the edge, MiB |
| --- | --- | --- | --- | --- |
| Go, one function | 100% | 1.1, 2.4 | 859 | 72 |
| Go, 100 | 99.76% | 1.3, 3.3 | 1,044 | 783 |
| TypeScript, one | 100% | 1.2, 3.0 | 878 | 72 |
| TypeScript, 100, beside a compiler | 99.96% | 1.7, 11.4 | 925 | 224 |
| on 128 MiB: Go, 20 | 100% | 2.0, 8.5 | 1,895 | 96 |
| on 128 MiB: TypeScript, 20 | 100% | 1.1, 5.8 | 869 | 94 |

With a compiler on the same cores, one function was 97.7 and 98.1% in time, so differences of a few tenths are the machine's.

| start | ready, s | first call of each: p50, worst | all had answered, s |
| --- | --- | --- | --- |
| Go, 100, cached | 0.5 | 2.6, 5.6 ms | 0.75 |
| TypeScript, 100, cached | 0.3 | 3.4, 10.9 ms | 0.67 |
| Go, 50, empty cache | 3.1 | 2.1, 8.0 s | 88 |
| TypeScript, 50, empty cache | 3.1 | 8.6, 254 ms | 6.4 |

In the last two the edge owns every group, which is the worst case, and the calls are made one after another. Tests ran on the same cores during the Go run.

## A deploy
The compiler now leaves one core to the node, and asks for long time slices, so that a thread that wakes goes first. The lowest priority would starve a deploy on a busy machine, and was no better (95% in one run).
The 13 MB of code are no longer synced to the node's disk, since they are verified when they are read.

The worst second of three deploys was 99.1, 98.6 and 100% in time in Go, and 100, 99.6 and 100% in TypeScript, in three runs; it was 91% and 79%. **Half of the runs miss the goal of 99.9%**, which at 500 calls/s allows no late call.
The late ones that I listed came in stalls of 20 to 40 ms, during a deploy and after it. I suspect the shared disk, and had no quiet machine on which to tell.
