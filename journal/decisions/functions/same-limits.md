# The same limits on every node

## The problem
A call could use 64 MiB on a 2 GB edge and 32 MiB on a small one. Five messages whose method needed 40 MiB all arrived at the first and all failed at the second.
Placement moves groups by itself, so a function's author could neither see nor choose which limit applied. The 2 s limit on running time had the same fault, less often: a slow box failed what a quick one ran.

## Options
| design | worst case on a 128 MiB node | why not |
| --- | --- | --- |
| 32 MiB everywhere | 2 calls, 64 MiB | Breaks released functions |
| 64 MiB for each of the old slots | 2 calls, 128 MiB | Breaks the node's budget |
| Place hungry groups only on large nodes | | A function is known to be hungry only after it has failed, and a move is far slower than a call |
| Wait inside `memory.grow` for room | 80 MiB | The waiting call holds what it has already touched |
| **Set 16 MiB aside, and start again with 64 if the call asks for more** | 64 MiB | Chosen |

Effects are buffered, so starting again is safe, and is what a call that outgrows a turn already does. It wastes at most the work of filling 16 MiB.
Counting bytes in place of slots also lets one function run six usual calls at once on a default edge, where it ran one.

The price: on a node under 1 GiB, a call with all 64 MiB runs alone, and other long calls wait for it. Calls that fit a turn don't.

Fuel is now the only limit on work that is the function's. The clock remains as a backstop for code that is slow for its fuel, such as a chain of cache misses.
It stops a call after 10 s with `overloaded`, which is the node's verdict and is tried again.

What still differs between nodes: the stack's 4 MiB are native frames, whose size depends on the processor's architecture.

## Large integers in TypeScript
`JSON.parse` rounded a 17-digit ID. Three rules were weighed:

| rule | fault |
| --- | --- |
| Refuse such integers | A game can't use its platform's 64-bit IDs |
| A number if it prints back the same, else a `bigint` | `BigInt(x)` is then silently wrong for 1152921504606847000, and the type depends on the digits |
| **Always a `bigint`, as in the client; store large doubles with an exponent** | A double past 2^53 that an older module stored comes back as a `bigint`, and arithmetic on it throws. That is loud, and has an upgrade step |

The exact parse needs a reviver, so it is used only when the text has 16 digits in a row. My first test for that was a regular expression, and a function that
stored 16 MiB of text ran out of its 2,000 million fuel. A loop in WebAssembly that skips up to 16 bytes at a step replaced it.
