# The compiler gave wrong results for nine forms of code

**Found by** an outside check, which showed four: a Go function's `if have&want > 0` took the wrong branch, with status 200. Reading wazero 1.12.0's lowerings and its register allocator gave five more, each of which a test then showed.
There is no later release.

## Causes

Three properties of the allocator explain most of them. It saves a value only where that is defined, and at the last such place if there are several. It sees no branch within one operator.
And it may evict any value at any instruction: a reload prefers the register that a later call wants, and after a loop the registers stay full of values that are dead but never chosen, so temporaries go first.

| form | processor | cause | written instead as |
| --- | --- | --- | --- |
| An ordered comparison of zero and an `and`, and a branch | both | It becomes `test` or `ands`. The flags are for the zero on the right, and on arm64 for signed comparisons only | an empty block before the comparison |
| A comparison with a global at a function's start, and a branch after the global has changed | amd64 | A branch whose edge is split is taken to lie before the function's first store, so the load is fused into it | the same |
| `select` of floats | amd64 | The allocator isn't told that the move reads its destination | a `select` of the bits |
| `copysign` | amd64 | A mask is changed in place, and reloaded as it was | integer operations |
| `convert_i64_u` | amd64 | The same, and a reload in one arm of a branch. 2^63 became -2^64 | a signed conversion of half, doubled |
| `clz`, `ctz` | amd64 without BMI | A reload in one arm, which spoils the operand | `popcnt` |
| `rem` | arm64 | The quotient and the remainder share a name, so an evicted quotient is never saved | `a - a/b*b` |
| `i32.popcnt` | arm64 | It counts 64 bits, and a signed load sets the upper half | `i64.popcnt` of the extension |
| A call with over 32 parameters and results | arm64 | A constant has one name wherever it is passed, and the address of a far slot evicts it | each integer plus zero |

Go met the first only through our own `SimplifyComparisons`, which came with the second release.
wazero's report of wrong minutes in Rust's `chrono` is on arm64 only, and its values are those of a remainder that gave its dividend, as ours did. We didn't run that module.

The other operators that we admit were read and found sound: integer `select`, shifts, division, `min`, `max`, `abs`, `neg`, truncations, `br_table`, and arm64's `copysign`. Each uses a changed register in the very next instruction, or leaves one free.

## Options

| option | verdict |
| --- | --- |
| A patched copy of wazero | The smallest change, but a compiler to carry in the repository |
| Dropping `SimplifyComparisons` | Mends the Go that was seen, and no other module |
| Matching `const 0`, `and` and a comparison as neighbours | Misses locals, and shifts by zero, which the optimizer sees through |
| `or 0` on one operand of every ordered comparison | Sound, but an instruction for each |
| An empty block, if there has been an `and` since the last store, call or branch | **Chosen.** The compiler fuses nothing across a block's end, whatever way the values come, and it makes no code |

`sandbox/errata` runs after the meter, so fuel is the same, and no pass of ours can undo it. Each substitute is used only on the processors that need it.
An untyped `select` doesn't say what it chooses, so `wasm.Operands` follows the stack's types.

Modules are stored as they were uploaded, and all rewriting is done for an image. So a new image format is the whole upgrade: code is compiled again, and the snapshot, which may hold wrong results, is made again.
A cluster of 303564ee gave the wrong branch both in a call and in a variable set at initialization. Started on the same folders with the fix, it gave both rightly.

**Cost.** The samples' machine code grew by 0.01%, and a script's by 0.04%. Seven methods in Go and TypeScript used the same fuel, and took 0.99 of the time: the geometric mean of three runs, which alternated in one process. Single medians ranged from 0.89 to 1.08.

## Tests

The tests of `sandbox/errata` run each operator after a call, among many live values, and after a loop, and have a case for each other form. Without the pass, each of the nine shows.

`TestRandomModulesAgreeWithV8` and `TestRandomGoAgreesWithNativeGo` send `sandbox/randomcode`'s programs through the whole pipeline. With the generators as first written and no pass, 145 of 2,000 cases of the first were wrong on amd64, and 2 of 200 of the second.
Nearly all of those were the masked comparison. With one other rewrite left out, 2,000 cases showed 0 to 7 wrong, however the registers were crowded, and never the changed global. So the direct tests are what guards those.

To make such faults common, a scratch copy of wazero was made to evict a random value at one allocation in four. With the pass, no long run found a difference:

| cases, of four calls each | amd64 | arm64, under QEMU |
| --- | --- | --- |
| modules | 152,500 | 29,000 |
| modules, with random evictions | 187,500, of which 70,000 without BMI | 23,500 |
| Go functions | 3,800, with random evictions | 1,000 |
| modules from the outside check's generator | 14,000 | 34,400 |

## Wrong guesses

- The first tests of crowded registers kept their values alive with stores, and missed four forms: a store's own temporaries leave registers free. Setting globals needs none.
- The first difference from V8 after the fix, in 10,000 cases, was V8's. Its quick compiler gave an `i64` a wrong upper half, and its optimizing one agreed with us. The test now asks that one before it fails.

## What is left

Only that reading and these runs say that the list is whole, and none ran on a real arm64 processor. A new release of wazero needs both again.
A branch on a split edge is never fused with its comparison, by the second fault above. That costs a few instructions, and may be worth a look for speed.
