# One goroutine got another's JSON

**Found by** an independent tester (a model), working on Go functions.

**How it showed.** A write re-encoded a guild's saves in four goroutines that shared nothing. It succeeded, and left some players' saves under other players' keys.

**Cause.** The host held one answer, and the guest allocated room between asking for it and taking it. An allocation may start the collector, after which another goroutine may run first, and replace the answer. `Unmarshal` lost its maps in the same way, and the SDK's `Get`, scans and queries took each other's answers, and JSON's.

**Fix.** There are three parts.

- `encoding/json` pins its goroutine until it has taken the answer. No collection starts under a pin, so the unpinning starts one if it is due. Otherwise a loop of `Marshal` might never collect.
- The SDK counts its questions, and asks again if another came while it allocated. That needs no patched runtime, so it holds in a module that is built by hand.
- The host [keeps each goroutine's answer](old-go-subfolder-is-not-mended.md), so a conversion can't replace that of a `Get`, even in a folder that has an older SDK.

A module that was built before this can't be mended. But the host sees another goroutine come between a conversion and its take, and fails that call with the advice to deploy again. The 9 calls in 20 that had spoilt saves now all fail so.

**Test.** `TestGoroutinesGetTheirOwnAnswers` runs four goroutines under a collector that never rests. Each of its parts failed before. `TestWhatJSONAllocatesIsFreed` has the loop of `Marshal`. Their guests also passed once under Go 1.24 and 1.25. `TestGoroutinesJSONIsTheStandardLibrarysUnderATinyHeap` holds four goroutines' odd conversions to native Go's, and fails without the pin.

**Cost.** A list of 200 values that are decoded into one variable went from 904,000 fuel to 938,000. At first it missed [folders with an older SDK](old-go-folder-still-swaps-saves.md).

**Not chosen.** To use Go's library whenever a second goroutine exists is shorter. But it costs ten times the fuel, so calls that work today would pass their limit.
