# The meter, wazero's code, and other engines

## The problem
With [the runtime](script-runtime.md) in, listing 200 items in TypeScript took 553 µs, and 290 with no meter. I had believed that metering cost a quarter.
Without wazero's checks of addresses, and with the meter, it took 277; with neither, 219. The two costs don't add: each is far larger while the other is there.
My guess is that together they push the loop out of the processor's cache of decoded instructions. This machine has no counters with which to check.

## A cheaper meter
- The interpreter's frame was guessed at several kilobytes and never given back, so JavaScript called the host every few calls. Large frames are now given back.
- Small functions on no cycle of calls have no check. Their callers carry their debt. Small frames aren't counted, since checks of fuel come too often for them to pile up.
- A loop is entered with no debt. Before, each round paid for the way in.
- Straight code and calls of leaves had been charged but never checked, and a crafted module held a turn for 140 ms. Every path now checks within some hundreds of instructions.

wazero also compiled a negated comparison as `setcc`, `movzx`, `cmp` and a branch, so a pass joins the two first.

µs, the quickest tenth of calls, least and most of three runs on a busy shared EPYC (`-bench Script`):

| | list 200 | top 20 of 50 | one item, cold caches | Go samples, `nearby` of 200 |
| --- | --- | --- | --- | --- |
| The old meter | 497-766 | 125-205 | 137-236 | 67-73 |
| The new one | 415-432 | 109-118 | 127-247 | 80-105 |
| **and joined comparisons** | **371-637** | **99-160** | **164-191** | **67-118** |
| and traps moved out of line | 373-380 | 94-103 | 147-164 | 66-97 |

Go guests gained nothing that I could measure. I also tried charging a long path before it joins short ones. That made fuel 15% smaller, and the quickest of three runs 12% slower.

## Moving traps out of line
wazero writes a trap of 38 bytes after each check of an address, and jumps over it. I was sure that those taken branches were the cost, above all with cold caches.
`experiments/guest-layout` rewrites the native code so that none is taken, and makes it a fifth smaller. It gave 5% at most, which doesn't pay for
an x86 decoder inside the sandbox's boundary. The cost is the five or six instructions of the check itself.

## Other engines
The same module, in µs, three runs (`experiments/guest-engines`). V8's rows have no meter, no reset and a stub for a host, so they flatter it.

| | list 200 | top 20 of 50 |
| --- | --- | --- |
| **wazero, metered** | **305-342** | **88-99** |
| wazero, metered, with no checks of addresses: the most that guard pages could give | 223-431 | 66-72 |
| V8's optimizing compiler, with guard pages | 135-229 | 50-77 |
| The same with explicit checks | 259-274 | 62-84 |
| V8's one-pass compiler, with guard pages | 389-622 | 143-152 |

So guard pages would save a quarter, and the best compiler about half, before its own metering. Ahead of the runtime V8 had listed in 3.2 ms, which alone would have missed the aim.

I kept wazero:
- Wasmtime and V8 need cgo or a second process. The first ends the one static binary, and the second puts a round trip in every call and every read of a key. I didn't time Wasmtime.
- Guard pages under Go need a handler for faults in code that Go's runtime doesn't know, ahead of its own, for each system and processor. They also need a fork of wazero, and 8 GiB of addresses for each instance.
- The meter would carry over, being a rewrite of the module. The reset would need an engine that lets us map its memory.
- A one-pass compiler of our own would be a new boundary to defend, and V8's is slower than what we have.

[A compiler of our own](own-compiler.md) has since been built, and measured.

A quarter of guest time is now about a twentieth of what the nodes spend on a call of that game.
