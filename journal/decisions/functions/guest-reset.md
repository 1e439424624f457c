# Resetting a guest between calls

## The problem
No group may see what another left in a guest's memory, and a call that failed halfway must leave no trace. So every call starts from a snapshot.
The samples' snapshot is 4.5 MiB, since a Go guest needs its runtime and some free heap, while `kv.add` itself takes about 4 µs. The reset is on the
critical path of every call, on the node's only thread. The aim was 8 µs for the call and the reset together.

## Options
Each was switched on in the real runner, by changing one or two conditions in `memory.go` or `image.go`. µs per whole call: median (range) of five interleaved runs of
`go test ./internal/sandbox -bench Try` on a shared 32-core EPYC VM, with fuzzers running beside it.

| Reset | `kv.add` | `nearby` of 20 |
| --- | --- | --- |
| A new instance for each call | 278 (266-283) | 370 (361-446) |
| Copy the whole snapshot | 102 (99-129) | 122 (119-125) |
| Map the snapshot's file afresh | 83 (82-88) | 152 (149-197) |
| Read `/proc/self/pagemap`, and copy the private pages | 21.8 (21.1-24.8) | 50 (39-60) |
| **The same, but read the page map only after a page fault** | **6.8 (6.2-7.6)** | **25 (24-39)** |

`experiments/guest-reset` has the three losing ways to restore memory, on their own.

## What I chose, and why it is sound
The page map was the plan, and an earlier trial had put it at 7 µs. Here it cost 15 µs more than the winner, and missed the aim by itself.
But a page of a private file mapping can only become private through a page fault, and after a few calls a guest keeps writing the same pages.
So the call runs locked to its thread between two `getrusage(RUSAGE_THREAD)`s. If the thread took no fault, the set of private pages is the one already known.
A fault that wasn't the guest's costs one needless reading of the map. In a profile of `kv.add` the two system calls are 15% of the time, the copy about as much, and guest code 56%.

A kernel that doesn't count faults would make this leak silently, so the process first checks that a write to a fresh page shows in both the count and the map, and else copies everything.
With the fault count ignored, `TestResetUndoesEveryWrite` fails.

Private pages never become clean, so one large call would tax all later ones. They are given back at once past 2 MiB, and otherwise when the needless copying has added up to 64 MiB.

## Not built
A write barrier in the rewriter (mark a card at each store) would be exact and would work on macOS. It adds code to every store of a Go guest, whose stack is in linear memory, and
the size of that code is already [half of a cold call](guest-cost.md). I didn't measure it.

## A trap that the snapshot sets
Go seeds `math/rand` at start, and QuickJS seeds `Math.random`, so every call would roll the same dice. The JavaScript SDK replaces `Math.random`. Go has no way to replace the global source, so
the SDK links to the two variables, under a build tag that `tagalong deploy` sets. If a Go release renames them, `TestGoSDK` fails.

While the reset asked the kernel after every call, that added about 12 µs to a Go call, and 7 to one in TypeScript.
