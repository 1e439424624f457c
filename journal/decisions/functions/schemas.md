# A method takes a Standard Schema, which is prepared before the snapshot

## The problem
A handler's argument had a type and no check, so in a tester's game spending -5 made items. zod worked by hand, but its errors were crashes, and it was slow:
every call starts from one snapshot, so each paid for whatever zod prepares lazily.

## The interface
`write(players, schema, handler)` takes any Standard Schema, so the SDK depends on no library. Issues become a refusal that names up to three fields, and nothing is logged.
zod gives a promise if a check is async, and also if one throws. Nothing in a call is slow, so the SDK runs the pending jobs at once and takes the outcome.

A wrong guess: a separate overload for handlers with no argument. The compiler then left the parameters of other handlers untyped. One signature that also infers the handler's own type works.

## Preparing
Fuel of a whole call, with zod 4.7. Without a schema it is 27,000.

| before the snapshot | `{item, n}` | a list of 1 nested item | of 4 | of 200 |
| --- | --- | --- | --- | --- |
| nothing | 544,000 | 1,519,000 | 8,548,000 | 42.3 million |
| validate `{}` once | 194,000 | 655,000 | | 41.4 million |
| validate a right argument once, which the SDK hasn't got | 194,000 | 341,000 | | 41.0 million |
| **validate a skeleton three times** | 163,000 | 244,000 | 752,000 | 33.9 million |

zod compiles an object's parser at its third use, which a list of a few items reached in every call. The skeleton has each object and array of the schema's own JSON Schema, and `null` for the rest, so that few of a script's own checks run on it.
A library with no JSON Schema gets `{}`. Valibot needs no preparing (117,000 before, 110,000 after). ArkType compiles when a type is declared, and takes 47,000.

## Figures
`BenchmarkChecked`, medians of one run on a busy Xeon. The argument is a list of `{item, n}`.

| µs a call | 1 item | 1,000 |
| --- | --- | --- |
| unchecked | 11 | 429 |
| checked by hand | 17 | 1,887 |
| zod | 70 | 30,073 |
| zod, with every item wrong | 209 | 79,553 |

A method without a schema went from 38,107 fuel to 38,516. With `max(100)`, zod refuses a list of 1,000 for 0.3 million fuel beyond its decoding. The Standard Schema has no way to stop at the first issue.
