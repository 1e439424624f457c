# When an entry may say that nothing was applied

**Problem.** An entry answers `applied: "no"` after a silence if the call was a read. It decided that by its own version of the
function, while the owner ran a later one. A deploy that turned a read into a write therefore gave a committed write and a
"no". The simulator never saw it, because all its releases had one manifest.

| option | cost |
| --- | --- |
| call every unanswered attempt unknown | one line, but every read that times out would say that it may have written |
| the owner refuses any version but the entry's | every deploy stalls the calls of entries that lag, though almost no deploy changes a method's kind |
| **the call says whether its entry allows for a write, and the owner sends back one that doesn't** | one bit, and one more round trip for just those calls |

The entry then tries again as a writer. A watch can't, and gets the refusal that a watch of a write always got; its first read
used to run such a write.

One release in three of the simulator's `kv` now declares `add` a read. The story for the fault fails in its first take without
the check. The random seeds then found what I had not thought of, once in 7,000: the opposite disagreement. A bounded group's
deposed owner, still on the version in which `add` was a read, may answer reads for a while by itself. It refused the repeat
of a write that its successor had run. Confirming every bounded read that has an ID would cost a round to the replicas in the
usual case, so only a refusal is confirmed.

Looking for the rest of the kind found three more. `request_expired` said "no" beside a detail that said "may or may not". The
outcome of an error was dropped between nodes. And a revocation or a rotation of certificates that failed at its second step
said "no" though its first had taken effect.

**Not solved.** A lagging node whose version has the method as a read that succeeds answers a repeat as that read, within the
group's bound. The answer has no `Tagalong-Saved`.

## The limit on request IDs

An ID that isn't a UUIDv7 can never be forgotten, and at four million records a group refused all writes for good. Counting the
two kinds apart needs a new field in every stored header, and a scan to fill it in. Two thresholds on the one count need
neither: lasting IDs stop at four million records, and UUIDv7s at eight, so they always have four million to themselves. The
price is that a group with four million UUIDv7s that it can't yet forget refuses lasting IDs meanwhile.
