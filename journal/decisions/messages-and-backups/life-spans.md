# Groups that end, and leave nothing behind

## The problem
At its peak the full-size game makes 130 million trades a day, and an edge sheds at a million seats. Only an operator could delete a group. A delete left an entry and the message counts in the directory,
and a tombstone at each first seat, for good. And the disk didn't shrink: see the table.

## Ending a group
These were weighed by reasoning. Only the last was built.

| option | against it |
| --- | --- |
| Forget a deleted name after a while, and let it be used again | A request ID that is any string has no age, so a late repeat would run again |
| A call by which a group ends itself | It needs the same horizon to free the entry, and a new effect at causal sites. A group whose players walk away never makes the call |
| A reserved timer | It shows in archives and dumps, and a function could cancel it |
| **A life span in the manifest, and its end in each minted name** | A chosen name keeps its marker |

The group stores when its life began, and each write brings its wake forward to the end. So a deploy can lengthen the span, or take a wrong one away. The end itself is the operator's delete.
A group that waits for a reply keeps a timer. Without that a trade would end while a stake is on its way to it.

## The horizon
The first idea was a horizon of time alone. But a group that was born while the directory was out of reach is unlisted, and would be taken for deleted. Safety would rest on how long an outage lasts.
So the horizon also has a version of the catalog, below which the root has dropped every set of first seats. The price is two to three hours, and more beside a node that is out.

The second wrong idea was that a first seat could refuse every spent name, in place of its tombstone. A group that is listed, but was never reached, could then never be born, and would hold up drains for good.
Such a seat asks the directory, as an old disk already did.

## Space
Pebble compacts as writes push it to. [Compacting for tombstones](../storage/tombstones.md) doubles a busy node's writes, so that stays off. The store counts the bytes of the slots that it drops, and at a quiet node those of single keys too.
It compacts all its tables once that is half their size, so the work is in proportion to what is freed. The count is not stored: what was deleted just before a restart waits for ordinary compactions.

Seven nodes (`near-4`) on two busy cores, one run each. Figures are MB of tables.

| | before | with the count |
| --- | --- | --- |
| 1,500 groups of 32 KB | 243.9 | 243.9 |
| 20 s after they are deleted | 243.9 | 2.0 |
| one edge, with 1,500 more | 81.4 | 48.4 |
| that edge, 20 s after its drain | 81.4 | 0.0 |
| 6,000 minted groups of 4 KB, with a life span of 40 s | | 136.4 |
| 20 s after the last has ended | | 4.7 |

The last two rows are of a build with eras of 10 s. All 6,000 first requests were then repeated, and got 404.
The logs don't shrink: the drained edge kept 66 MB of its own, and 47 MB that Pebble recycles.
