# Stopping a guest, and running it within the node's turn

## The problem
Go can't preempt compiled guest code, and wazero's own deadline check misses call trees without loops. The node has one thread, and handing a 6 µs call to another goroutine and back
would take it out of its turn. So calls should run inline, yet a hostile one must not hold the node.

## Metering
The module is rewritten to count fuel and stack, and to call the host every 50,000 units. µs per whole call, median (range) of five interleaved runs of `-bench Try` on a busy shared machine:

| Charging | `kv.add` | `nearby` of 20 | `nearby` of 200 |
| --- | --- | --- | --- |
| None (unsafe) | 6.6 (6.0-8.2) | 23 (20-24) | 81 (67-94) |
| At every branch, label and return | 7.0 (7.0-7.9) | 31 (25-39) | 108 (88-136) |
| **When some path has run 128 instructions uncharged** | **6.8 (6.2-7.6)** | **25 (24-39)** | **86 (81-89)** |

The loser is one more condition in `rewriter.instruction`. The winner carries a debt along branches while it rewrites, so fuel is right only within a constant factor, which is enough for a limit.
Charging a loop's whole body at its head is simpler still, but a Go function is one loop round a jump table, and so is QuickJS's interpreter: each jump would pay for the whole function. I didn't build that.

My first comparison, one run each, had the unmetered guest slower than the metered one. That was the machine's noise; hence the interleaving.

## Inline first
[Sharing the turns and the workers](long-calls.md) has since changed how a call is judged large.

`Try` gives a call 4 million fuel or 1 ms. Effects are buffered, so giving up costs nothing but the time, and the call starts again on a worker. From `-bench Hostile -benchtime 3x`:

| Guest | Holds the turn, µs | Fails after, ms |
| --- | --- | --- |
| Endless loop | 279 | 74 |
| A function that calls itself twice | 453 | 186 |
| Endless recursion | 176 | 10 |
| `memory.fill` of 32 MiB in a loop | 75 | 75 |
| Asking the host for random bytes in a loop | 708 | 248 |

After that the method skips turns until one of its calls proves small again. `nearby` of 1,000 players and a 64 KiB `put` finish inline; 2,000 players and 200 KiB don't.

What I had wrong at first, found by reading rather than by a failure:
- Fuel isn't time. A call under one slice of fuel was never timed, and could spend it on page faults or cache misses. Whole turns are now timed, and overruns get a twentieth of the node.
- Workers and turns shared one pool of instances, so a large `dump` could take the warm instance, grow it and have it thrown away; the next turn paid for a new one.
- An index one past the end is invalid in the upload, but after rewriting it names the fuel counter. The decoder checks indexes before the engine sees them.

On a real local cluster, on a busy machine, 24 clients looped on spinning, recursing, hoarding and flooding methods, all owned by one edge. All 57 of their calls ended in `function_error`.
Meanwhile 300 `kv` `add`s on the same edge all succeeded, with p50 7.8 ms and p99 10.8 ms, against 7.7 and 9.8 just before. That was one run, from a throw-away script.

## The stack
At first each function took an estimate of its frame from a counter, and gave it back on return; the limit was on the estimate. (The tables above were measured then.) But a function that keeps 500 loaded values live across
its recursive call has frames many times any estimate from its size. Eight such calls, one at a time, took a test process's peak resident memory to 237 MB. An estimate safe for the worst case would have left JavaScript only a shallow recursion.

Now the counter is never given back, and only decides when to call the host, which reads the real length of wazero's stack. The same eight calls peak at 49 MB, and the meter lost its code for returns.
The price is reading a private field by reflection; if wazero renames it, every test that reaches a checkpoint fails.

## Do the tests tell?
`FuzzInstrument` generates valid programs and runs them with and without the meter. Of three faults put into the meter by hand, it caught two at once (one in the code for returns, since removed), and missed the debt being dropped at branches.
It now generates long runs of short blocks left by branches, and catches that too. In 90 s each, `FuzzInstrument` ran 53,000 programs, `FuzzPrepare` 683,000 uploads and `FuzzParse` 3.2 million arguments, with no failure.
(With Go's default minimizing time they stall at 0 runs a second: pass `-fuzzminimizetime 1x`.)

Where checks go has [since changed](guest-engines.md).
