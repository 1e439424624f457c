# A call leaves the runtime's monitor thread asleep

**Problem.** Between 4a0f031 and 303564ee a call's context switches went from 3.3 to 6.2, and `pprof` showed no cause. `perf` did: [the reset](../functions/guest-reset.md) had begun to read the page map with `File.ReadAt`.
An ordinary system call wakes Go's monitor thread, which then polls every 20 µs until the process is idle again.

Ratios are of the nodes' CPU a call in `commute` on `far-9-dense`, with the variants taking turns of 0.1 s in one running city. They are good to about 0.03.

| change | ratio |
| --- | --- |
| The page map is read by a raw call, and so is a table's block, with `RWF_NOWAIT`. A block that isn't cached is read the ordinary way | 0.89 |
| That, and no page map after a call that took no fault and didn't grow | 0.87 |

`TestCallsMakeNoOrdinarySystemCallInATurn` counts them in an execution trace, so no load on the machine can sway it. 400 calls make none. With the earlier reset they make 400.

## The short cut had leaked once

It was deleted when [huge pages](../../bugs/functions/memory-leaks-between-calls-on-huge-pages.md) made pages writable with no fault. Those were in the blank memory beyond the snapshot. It now rests on a narrower rule:
a page of a private mapping of a *file* is copied only by a write fault. A call that grows, or runs on a worker, still reads the map.

A probe checks that the kernel counts faults at all. Every 65th reset reads the map in any case, and if it finds a page that no fault announced, the process stops using the short cut.
That audit bounds the harm of a kernel that breaks the rule, or of a debugger that writes to a guest. It can't undo it.

## What is left

The monitor thread still makes 0.4 to 0.7 switches a call in a city. It is woken by accepting and closing players' sockets, by compactions and, in a build with cgo, by Pebble's allocations.
