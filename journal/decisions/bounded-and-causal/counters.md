# A counter is an integer, and has an end

## The problem

A counter was any value of eight bytes, and any other value counted as zero. A put of `500` and an add of 1 gave 1. A put of `12345678`
and an add of 1 gave 4050765991979987506. Yet mixing them was also the only way to give a counter a lifetime: put a zero that expires, then add.

That idiom had its own fault. A rate limit of 2 s, called five times a second at each of two edges, stood at 82 in 10 groups of 10 after the calls
had stopped. An add reached the owner after the sweep, and made the key anew with no end. And only the sweep removed keys, so calls saw them late:
by 5 s when 50,000 ended together, and for good at a site that was cut off.

## Options for mixing

| | put `500`, add 1 | get of a counter | put a zero with a lifetime, add |
| --- | --- | --- | --- |
| separate keys for counters and values | 1, beside a value of 500 | absent | breaks silently: the counter never ends. Stored keys can't be sorted into the two |
| kinds, and any mixing fails | error | error | breaks, as does a get that only asks whether the key is there |
| **a counter is an integer in decimal** | **501** | **`501`** | **works** |

The last is what Redis users expect, and it gives an answer wherever a right one exists. We began with the second, and dropped it on reading the
rate limit's source: its first line is a get of the counter.

Counters are still stored as eight bytes, since deployed modules read them so. They and eight-byte values now carry a byte that says which they are.
The imports that speak decimal are new, and the old ones are as they were.

**What can't be told.** Eight bytes from the first release, or from its `put`, have no kind. We read them as a counter unless they are text, and then refuse
to count them. Such a counter would lie beyond ±2^61, and such values are common. A get still gives the bytes, and a put of them ends the doubt.

## Ends

A call's view of its keys hides those that have ended by its own time. An add carries that time, and the end of the counter that it saw.
A merge drops an add whose counter has ended, and an add that finds its counter deleted makes it anew with the same end.
`AddFor` gives an end to a counter that has none, and doesn't move one, because a rate limit that each call prolonged would never lift.

We first let every add give its end to a counter that had none. Then a late add would have made a concurrent, permanent put expire. So only `AddFor` does.

With the first release's module of that rate limit, unchanged, the count now peaks at 17 to 19, and all 10 groups end at zero.

## Cost

Medians of 24 runs on a busy machine, from `go test ./internal/sandbox -bench 'Try|Scaffold'`, in µs. The differences are within its noise.

| | before | after |
| --- | --- | --- |
| `kv` `add` | 5.4 | 5.3 |
| `inventory` `list` of 20 | 12.5 | 12.3 |
| the Go scaffold's `add` | 51 | 50 |

An effect is 48 bytes larger in memory, and a stored counter one byte. The last row also pays for refilling the Go runtime's generator, so that map order differs from call to call.
