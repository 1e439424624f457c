# What a Go guest spends its time on

## The problem

Go's profiler files guest code under `runtime._ExternalCode`, with no caller, so it was easy to overlook. It was 11.5% of all CPU in a
town at 15,000 calls/s: over 100 µs a call, for functions that take 6 in a benchmark. A quiet edge runs each call with cold caches.
`BenchmarkCold` empties them between calls, and shows the same.

`perf`, with wazero built with the tag `perfmap`, names guest functions. In `score.get`, Go's allocator was about 30%, and copying
pages back 17%. The two go together: each size class writes to its own span and its own bookkeeping, on different pages.

## Options

µs a whole call with its reset, median (range) of five alternating runs on an 8-core virtual machine:
`go test ./internal/sandbox -run '^$' -bench 'Try|Cold'`.

| | `kv.add` | `list` of 20 | `nearby` of 20 | cold, mixed |
| --- | --- | --- | --- | --- |
| before | 12.1 (8.0-12.2) | 36 (20-37) | 55 (32-55) | 206 (173-221) |
| no allocation in a usual call; two host calls to begin it, not six | 7.1 (7.0-7.2) | 17 (17-18) | 17 (16-17) | 122 (81-124) |
| **and forward jumps shortened** | **6.5 (4.3-6.9)** | **15 (13-16)** | **15 (15-16)** | **109 (101-120)** |

**No allocation.** Every call starts from a snapshot, so nothing need be freed, and the SDK hands out bytes from an array. The
samples' usual calls now write to three pages. Putting all of Go's heap there would have helped every guest, but its
collector may run in a large call, and must know which words are pointers.

**Jumps.** Go compiles each jump as a store and a trip round a loop with a jump table, where the meter also checks the fuel. The rewriter
now branches to the target's block. This helps every Go guest, and runs before the meter, so a fault in it can't lose a check.

**Native code from a file.** wazero reads its cache into private memory: 9 MB a node for the samples. The image now holds the same bytes
in a file of their own, which is mapped over that copy. Three idle nodes went from 199 MiB to about 165, with other changes too.

## Not built

- TinyGo should give far smaller code. No build of it could be had, and the samples would no longer show what `tagalong deploy` makes.
- The two `getrusage` calls that tell whether a page became private are a quarter of the smallest call, but 2% of a saturated
  cluster's CPU and 0.2% of the town's. Their 5% in the town's profile was the guest's host calls, which run between them.
- Half of a cold call is still guest code. Each load and store carries some 50 bytes of bounds check, since wazero uses no guard pages.

## Wrong guesses

I expected the jumps to halve the guest's time, and they gave a tenth. I then blamed the jump table: every call site is a place where a
goroutine may resume, so blocks meet with all their locals live. `experiments/guest-clones` gives each function a second copy with no such
places. In three alternating runs `list` went from 14.0-14.5 µs to 10.3-13.4, and a cold call from 80-117 to 94-100. Building the samples
took 1.9 s of CPU, not 1.1, which would also have pushed large modules past the limit. I left it out.

## A slowdown that was the machine's
The manual's figure for a scan of 5,000 positions in TypeScript rose from 13.5 to 32 ms, and that for Go's list of 2,000 items from 4.1 to 7.3.
Three builds were then timed in turn, on two cores of a busy machine, with `BenchmarkScript` and `BenchmarkGoStudio`. These are the means of three rounds, in ms.

| build | TypeScript's scan | Go's list | the list's fuel |
| --- | --- | --- | --- |
| 303564ee | 45.0, 23.5, 40.2 | 9.3, 4.8, 9.9 | 19.6 million |
| ef2ef1d6 | 29.7, 30.3, 41.3 | 5.4, 6.1, 8.2 | 19.6 million |
| 5683a311 | 23.3, 27.5, 40.4 | 3.7, 4.4, 7.6 | 17.1 million |

The build that once gave 13.5 ms is now no faster than the newest, and each build differs from itself by up to two times. So nothing was changed. A loss of a fifth would be hidden in this noise.
