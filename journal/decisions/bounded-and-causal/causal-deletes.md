# A causal delete takes only the adds that it had seen

## The problem

Writes merged in commit order, so a delete removed whatever had committed before it. One edge added 1, a hundred times in 10 s, while another read the count and
deleted it twice a second. It took 11 and left 10. The other 79 were acknowledged, and gone.

## Options

| | against it |
| --- | --- |
| a delete adds minus what it saw | two concurrent deletes subtract twice |
| a delete of a counter goes to the owner | exact, and needs no state. But it fails at a site that is cut off, which is what causal groups are for |
| keep each add until all sites have seen it | one site that is away makes a hot counter grow with every add |
| **keep a running total for each stream** | a few bytes for each site that has added lately |

Only the last was built; the others fail on an example, so there was nothing to measure.

A site sees a prefix of the commits, and all of its own writes. So a delete takes all of its own stream's adds, and a prefix of each other stream's.
It carries the totals that its copy held, and the merge moves each stream's cut forward to them. A cut never goes back, so nothing is taken twice.
A total that every open stream has seen is dropped, by the bound that already says when a request ID may be forgotten. What is in the count
and in no total is taken by any delete, and that is also how the first release's counters read. A delete that it spooled says nothing of what it saw, and takes all, as it did.

A put of a number works the same way, with the unseen adds on top. So two sites that each start a window at zero and add 1 end at 2.
A put of anything else wins over a concurrent add, as if it had come second.

## What the first design missed

- **A request that ran at two sites.** It counts in one stream, but the other site saw it in its own. A client that sent an add again, and then deleted, would have got its add back.
  The request's record now says where it was counted, and merging the repeat notes that the second site saw it.
- **Those notes could grow.** A site that was cut off may have 45,000 writes sent again. Past 64, neighbours are joined. A third site's delete may then leave adds that it saw; it never takes others.
- **What a delete saw is read from the site's copy**, not from its view with pending writes. A pending delete may prove to be a repeat, and must not hide totals from the next.
- **Adds are ordered by version**, not by commit. One commit can hold an add, a delete and another add.

## Evidence

The same run now takes 84 and leaves 16. Two sites that take at once both get the pot: nothing here is a lock.

`TestADeleteTakesExactlyTheAddsThatItHadSeen` gives each add a bit, and compares the count with a set after every step. The simulator's clients and the audit's
take from counters too. The simulator's checker works from sums, so it gives bounds, and a take with no answer excuses any loss in its counter. The audit's knows each add.

One add, with a new draft, from `go test ./internal/node/state -bench Add`, one run:

| | µs | allocations | bytes stored |
| --- | --- | --- | --- |
| strict | 0.8 | 3 | 10 |
| causal, one site | 0.9 | 9 | 18 |
| causal, eight sites | 1.8 | 9 | 60 |

A put of text, as in `presence`, does none of this.
