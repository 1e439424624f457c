# A Go guest's JSON is done by the host

## The problem
The samples parse JSON by hand. A studio's backend, written as the scaffold leads, uses `encoding/json`, and under wazero that is 5 to 12 times its native cost.
Listing 200 items took 6.4 ms or more, where native Go takes 0.9 and joining the stored bytes 0.14. The aim was 1 ms, for source that doesn't change.
The library also studies each type at its first use, which after a reset is every use, unless the author knew of `typed.Prepare`.

## Options
200 values decoded from a scan and encoded again, in the real sandbox. The first row is from `BenchmarkGoStudio`, and the others from three alternating runs of
`experiments/generated-codecs`, on a machine so busy that the same call varied by two. Fuel doesn't vary.

| | Items, ms | Fuel | Positions, ms | Fuel |
| --- | --- | --- | --- | --- |
| The library in the guest | 7.2-7.7 | 47.7 million | | |
| Generated codecs in the guest | 0.84-1.6 | 6.2 million | 1.0-1.1 | 3.9 million |
| **The host, from a description of the type** | **0.49-0.98** | **2.1 million** | **0.31-0.59** | **1.3 million** |

The generated codecs were given their best case: no escapes, no check of UTF-8, fields in order, no copies. They still lose, most of all on floats, since any code in the guest pays
the guest's price. They would also pass the 4 million fuel of a turn, and need `go/types` and code for every type. I didn't finish them.

## How it works
`deploy` builds with `-overlay`, which renames three functions of the user's own `encoding/json` and adds four files. So plain `json.Unmarshal`, other libraries and old scaffolds all gain,
and `go test` on the developer's machine is untouched. Before the snapshot the guest walks the linker's list of types and writes a *shape* for each. It asks the library which fields a struct has,
so the rules for tags and embedding are not written twice. That also fills the library's caches, which ends the need for `Prepare`.

- **The host reports no errors.** It plans its writes, makes them only if the whole text was good, and otherwise declines. The library then runs as if nothing had happened, so errors and partial results are its own.
- **The host allocates nothing.** My first plan was an untyped arena, since a call's memory is thrown away. But a large call does collect, and a program may store a heap pointer in a decoded slice.
  So the guest allocates typed spares, and the host asks for more when they run out. While the collector is marking, only a zero value is decoded into, since the host passes no write barrier.
- **Holes.** Values with methods of their own, and insertions into maps, are left to the guest. If such a method fails, the value is zeroed and the library starts again, so the method runs twice.
  Conversions nested in that second run skip the host, or a recursive `UnmarshalJSON` would double its work at each level.
- **Nothing is kept** between calls, and shapes are read from the guest's memory with its bounds. False shapes can hurt only the guest that wrote them, and the work is metered.

The price is that the ABI now knows Go's layouts, and the patch knows the library's insides. It is applied only to Go 1.24 to 1.26; any other release gets its own library, which is right but slow.

## What each step gained
Fuel, in millions, for 200 values. A letter has a time, two maps and a `MarshalText`.

| | Items | Letters | Letters as `map[string]any` |
| --- | --- | --- | --- |
| The library | 47.7 | 65.9 | 86.3 |
| The host, with every map and method a hole filled by reflection | 2.1 | 19.1 | 36.6 |
| Maps of up to eight entries read in place; methods and map insertion called directly | 2.1 | 7.9 | 13.9 |

**The collector** now starts at 12 MiB, not 4. That took 2,000 letters from 125 million fuel to 75, and 10,000 items from 407 to 89. `GOGC=300` with a memory limit gave the same,
but lets garbage grow in proportion, so a call that fitted before might not.

**`typed.List[typed.Raw]`** only checks the stored bytes: 0.7 million fuel and 0.18-0.23 ms for 200 items, about the cost of the scan.

## Results
µs a whole call with its reset, median (range) of three runs of `go test ./internal/sandbox -run '^$' -bench GoStudio`.

| | The library | The host |
| --- | --- | --- |
| Change one item | 83 (80-97) | 18 (13-18) |
| List 200 | 7,650 (7,160-7,700) | 535 (473-787) |
| List 2,000 | 77,500 (77,000-102,000) | 6,610 (4,610-6,850) |
| Within 200 m, of 100 | 2,160 (1,160-2,230) | 242 (168-253) |
| Top 20 of 500, by a sort | 504 (443-788) | 547 (456-692) |
| Change a letter, whose type is in no handler's signature | 435 (361-538) | 29 (24-33) |

The edges' CPU a call, in `replay steady --players 600 --rate 500` on `far-6-dense`, all on four cores, in three alternating runs:

| | ms | Times the samples' | In time |
| --- | --- | --- | --- |
| The samples | 1.07, 1.22, 1.21 | | 99.5%, 99.6%, 99.6% |
| The Go backend, with the library | 3.41, 5.07, 4.95 | 3.2-4.1 | 89.5%, 72.3%, 74.2% |
| **The Go backend** | **1.29, 1.61, 1.50** | **1.2-1.3** | **99.7%, 99.6%, 97.8%** |

## What is left
- A list of 200 is now three fifths host and a third guest, with no function above 7%. The guest's allocator is a tenth. Replacing it would mean patching the runtime deeply, so I didn't.
- A sort in the guest is as slow as before. `Top` avoids it.
- Stack growth, which I suspected, is in no profile, even of a handler that uses `fmt` and `sort`.
- The module grew from 3.36 to 3.62 MB, and its snapshot from 5.2 to 6.0. The library must stay in it as the fallback.
- A decoded slice's capacity is its length, where the library's is often more.

## Do the tests tell?
`TestAGuestsJSONIsTheStandardLibrarys` runs some 7,000 trials of 41 types in a real guest, and compares values, bytes and errors with the test's own library. They reach all of the host's conversion code.
`FuzzGuestJSON` ran some 260,000 more. Under each of Go 1.24, 1.25 and 1.26, 8,000 trials agreed with that release's own library.
I put in three faults by hand. The test caught decoding twice into shared memory, and spares that the collector can't see into. It missed the removal of the check for a marking collector, which rests on reasoning alone.

## Wrong guesses
I expected maps to be a detail. The first version made a list of structs 25 times quicker, and a list of `map[string]any` no quicker at all.
Go refuses to overlay a toolchain that it has downloaded itself, so `deploy` names such a one through a link.
