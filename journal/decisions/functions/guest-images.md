# Preparing a module once per machine, and the JavaScript guest

## The problem
A hundred node processes start together on one machine, and each needs the samples. Compiling and initializing them takes 0.5 to 0.6 s on up to four cores. An upload can also stall the compiler:
a module with 9,000 locals live across 4,000 joins runs until the child's limits stop it, about 10 s on this machine.

## Images
[Many modules](many-modules.md) has since changed what an image holds, and what a load costs.

A child process meters, compiles and initializes a module, and writes a folder: the metered code without its data, wazero's native code, and the snapshot. Nodes share the folder under a file lock.

| A node's start | Time | Private memory |
| --- | --- | --- |
| Building the image | 520-640 ms | in the child |
| Opening it (`-bench Load`) | 26 ms | 13 MB (`RssAnon` from 3.4 to 16.7 MB) |

The 4.5 MiB snapshot is mapped from its file, so processes share it. What stays private is mostly wazero's: it reads native code into anonymous memory, and keeps the decoded module.
The hash that names a module is the upload's, and each machine meters for itself, so no node trusts another's metering, and a better meter needs no redeploy.

## JSON
The samples parse JSON by hand, and the scaffold uses `encoding/json`: 6.3 µs against 33 µs for a counter's `add`. I expected about 17 µs for the latter, from an earlier trial, and haven't found the rest.
`encoding/json` builds its reflection caches on first use, which after a reset is every use, so `typed.Handler` has them built before the snapshot.

## JavaScript
The engine can't be committed, and building C needs a toolchain that users lack. An engine embedded from a Go module would have made TypeScript work offline; the one module that I tried wasn't available to me.
The npm package `quickjs-wasi` is a plain WebAssembly library. Rather than teach the host its imports, `internal/sandbox/quickjs` links it: it adds the script as data, and generates the few functions
between QuickJS's handles and the guest ABI. The host can't tell a JavaScript guest from any other, and the script is parsed once, before the snapshot. The scaffold's `add` takes 23 µs, less than Go with `encoding/json`, which I didn't expect.
Those functions have since become [a runtime](script-runtime.md).

esbuild is linked into the one binary, so every node pays for its initialization: 0.3 ms and 125 KB by `GODEBUG=inittrace=1`. That was small enough not to run it from npm.
