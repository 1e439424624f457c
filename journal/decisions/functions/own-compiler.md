# A compiler of our own, and why it isn't shipped

## The problem
wazero takes 2 s of CPU to turn a Go module into 14 MB of code, about 105 bytes for each load or store. So a start with 50 functions and an empty cache took 88 s, and guest code was 17% of the nodes' CPU on a studio's backend.
[An earlier entry](guest-engines.md) guessed that guard pages would save a quarter, and that a one-pass compiler would be slower than wazero. Neither had been built.

## What was built
`experiments/own-compiler` is a one-pass compiler for x86-64 under Linux, of about 2,000 lines, in the real sandbox. The meter, the reset and the limits are the same.

- A function's eight busiest locals have registers throughout, and so do the stack pointer and the fuel. Other operands stay wherever they already are until something would change them.
- Nothing checks an address. An instance reserves 6 GiB, and a handler of SIGSEGV in front of Go's ends the guest's call. It knows a guest's thread by a mark in `xmm15`, where Go keeps zero.
- It passes those of the specification's scripts that use only what we allow, and 40,000 random programs did the same under it as under wazero's interpreter.

## Figures
One run of each, side by side on a busy machine: `go test ./internal/sandbox -run '^$' -bench 'GoStudio|Script|Try|Cold|Load'`, with and without `-tags wazero`.

| | wazero | ours |
| --- | --- | --- |
| a Go module's code; TypeScript's | 14 MB; 3 MB | 2.8 MB; 1 MB |
| building a Go module, on one core | 2.0 s | 0.4 s, half of it our own passes before the compiler |
| loading the samples | 14 ms | 5 ms |
| the samples' `kv.add`; their mix with cold caches, µs | 3.7; 53 | 2.6; 42 |
| Go: list 200 items, µs | 735 | 329 |
| the same with the standard library's JSON | 11,500 | 3,400 |
| Go: top 20 of 500 by a sort | 427 | 185 |
| TypeScript: list 200; top 20 of 500 | 317; 938 | 210; 573 |
| 50 Go functions and an empty cache, until all had answered | 88 s, one at a time | 8.2 s |
| `commute` on `far-12`, the nodes' CPU a call as a multiple of the samples': Go; TypeScript | 2.1 to 3.1; 2.5 to 3.2 | 1.7; 1.8 |

The last row is the least sure. Ours was run once, on a machine where the samples took 606 µs a call, and wazero's multiples are of the 439 to 474 µs that they took on another.
On the same machine as ours, an older commit with wazero took 991 µs in Go and 1,290 in TypeScript, against our 1,028 and 1,098. In the game most of a call is the node's work and the host's JSON.

## The choice
**wazero stays the only engine.**
- The compiler is the sandbox's boundary. One wrong zero-extension lets a guest write the node's memory, and nobody but us would be looking for it.
- It serves one system and one processor. macOS and arm64 would still need wazero, so there would be two engines to keep, with two depths of recursion and two sets of messages.
- It replaces a signal handler of Go's, and reads the kernel's frames by fixed offsets.

The price is the start with an empty cache, which misses its goal, and guests that are 1.5 to 3 times slower than they could be.
If a well-kept engine in pure Go gains guard pages or a quick first tier, these figures say what to expect of it.

## Compiling less under wazero
wazero leaves out a check if it has checked the very same value as far. `experiments/shared-checks` keeps an address in a local, and first reads the farthest byte that straight code will.
I expected to lose half the checks. The code shrank by 4%, and neither a build nor a call was measurably quicker: Go's loads and stores mostly lie alone between branches and calls.

Half of the code is Go's runtime, so no one package is worth cutting out. What was kept:
- Our own passes decode a module six times, and now do so with few allocations. That took about 0.1 s from a build.
- A node builds a module on each core, where it gave three cores to one. The cache has sixteen locks in place of one. A deploy's own build still has three cores.

## Wrong guesses
I took a fifth of a second to be a generous guess for a one-pass build. The first took 0.6 s, and the compiler itself was a third of that.
A short cut for decimals in the host's JSON, which skipped `strconv`, gained nothing that I could measure, and nor did filling its plan in place.
