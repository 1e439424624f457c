# Making ordinary TypeScript fast

## The problem
Lanternfield's backend, written as the scaffold leads, took 7 to 12 ms to list 200 items. On a small cluster 55 to 79% of its calls were on time.
The aim was 1 ms, with the source unchanged. node takes 0.33 ms for the same work, and copying the bytes a few microseconds.

`perf` showed no hot spot: no function had 5%. The engine has no names, so I read its code beside QuickJS's source. It is built for size, with its
assertions and debugging aids in. It tested a tracing flag after each bytecode, kept a list of all strings, and freed a value through three calls.
Its JSON makes a string and then an atom of every key, and its encoder makes an array of each object's keys and a string of each array index.
Our SDK added four calls through a generic dispatcher and two generator steps for each key.

## Options
µs for 200 items of 180 bytes, in a call of their own: the quickest tenth, in three runs on a busy shared EPYC (`experiments/guest-json`).
All rows already have the new allocator.

| | in | out |
| --- | --- | --- |
| The engine's JSON, once for a whole page | 998-1,659 | 2,637-4,094 |
| The engine's binary format, before the host's share of converting it | 292-299 | 153-161 |
| **A codec in the guest that builds and walks the engine's objects** | **125-238** | **88-157** |
| For scale, the script's own `for (const [, item] of ...) push` | 102-113 | |

No change to the SDK alone could reach the aim. The binary format could have. But it is slower before the host has parsed anything, and would put
one engine's private format into the ABI for as long as any module uses it. The host writing objects straight into the guest's memory has that fault too.
In the guest, the codec is metered like any code, can't reach another call's memory, and ships in the module with the engine that it fits.

I didn't build lazy values. A proxy or exotic object can be told from a plain one, and each touch would cost a trap. Decoding and encoding are now
about 0.2 ms of a list, so that is the most that they or an explicit raw API could save.

## How it is written
The old bridge was emitted opcode by opcode, which wouldn't do for a parser. C needs a toolchain that users lack, and Go's compiler brings a runtime
and a memory of its own. So `subgo` compiles a C-like part of Go into the engine's module at each build: 800 lines on `go/types`, which adds 0.1 ms to every
process's start. The runtime names the engine's structs, and replaces its functions by index. That is safe only because `Link` accepts one build, by hash.
A new engine means reading those offsets and indexes again; a wrong type fails the link.

Each replacement takes the usual case and calls the original for the rest. The encoder runs no script, so it can give up halfway with nothing to undo.

## What each step gave
µs a whole call, `-bench Script`. The least of three or more runs; a busy neighbouring core makes any of them up to 1.8 times longer.

| | change one item | list 200 | top 20 of 50 | near, of 100 |
| --- | --- | --- | --- | --- |
| Before | 63 | 6,915 | 425 | 1,349 |
| The runtime: codec, allocator, freeing, remembered shapes, scans as native iterators, no tracing | 21 | 553 | 138 | 264 |
| [A cheaper meter, and joined comparisons](guest-engines.md) | 15 | 368 | 99 | 169 |
| Short ways to read a property and step through an array; one check for a struct's fields | 15 | 363 | 94 | 182 |
| The same and the fixes below, on a quieter machine | 14 | 305 | 88 | 146 |

I didn't time the runtime's parts one by one. The fourth row's gain is within the noise. It and the third were built with a change to native code that I then dropped, worth 5% at most.

Then I wrote four functions in other styles (`testdata/idioms`), which found three cliffs that Lanternfield hadn't:

| µs, on 200 items | before | first runtime | now | the cliff |
| --- | --- | --- | --- | --- |
| Filter, spread and relabel | 10,121 | 1,186 | 1,065 | none: it is the interpreter |
| Sum into a `Map` by level | 6,284 | 642 | 487 | the engine hashes all small integers to one bucket |
| `JSON.parse(JSON.stringify(all))`, and store it | 17,643 | 4,915 | 713 | scripts' own JSON was still the engine's |
| A list with one `Date` beside it | 9,072 | 3,271 | 298 | the encoder gave up on the whole reply |

On nine nodes sharing three cores, three runs each in turn (`replay steady --players 300 --rate 500 --duration 15s` on `far-6-dense`):

| | on time | CPU a call in all nodes, µs |
| --- | --- | --- |
| The samples | 99.52-99.73% | 1,290-1,417 |
| `--functions ts`, before | 55.1-78.5% | 4,547-5,986 |
| `--functions ts`, now | 99.19-99.65% | 1,718-1,844 |

## Is it the same?
Seeded properties compare both directions with the engine's own JSON, down to key order, descriptors and -0, on damaged texts and odd values. They also
require that plain data never takes the slow way, or they would pass with no codec at all. Other scripts work shapes, iterators, maps and freeing, against node.
Once, I ran five files of QuickJS's own tests. Those that failed need its shell or their file's line numbers; the built-ins' failures were the same before.

The one difference that the properties found was the engine's fault: where a key comes twice, its reviver can be shown the wrong source, and a large integer was then rounded.

## What it costs
- A freed small block serves only its own size until the call ends. A call that frees tens of megabytes of small objects and then wants large ones now meets the limit sooner.
- A value with an accessor, its own `toJSON`, a function, a frozen or sparse array, or 32 levels still sends all that it is part of to the engine's encoder, at ten times the cost.
- With cold caches, changing one item takes 150 µs, ten times what it does warm. Each call learns its keys and shapes anew, since nothing outlives a call.
