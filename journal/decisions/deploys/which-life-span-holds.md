# Which life span holds for a group

An end can't be undone, so a group in doubt ends late.

Beside the time at which its life began, a group stores its function's version at its last real write: a call, a message, a timer or a patch. An import counts under the version that wrote its archive. Its span is the longest of that version's and all later ones. If any of those had none, it has none until its next write.

| option | against it |
| --- | --- |
| Store the planned end | It misses a longer span, or none, that came and went while the group was idle |
| Go by the header's version of the function | A migration raises that, and a read can cause one. A patch doesn't, and an import lowers it |
| **Store the version** | A change of format, at cluster version 7 |

A site's write counts under the version that ran it, not under the one at its merge.

## A date with no version

Those are from before version 7. To judge them by all of the function's versions would keep for good every group of a function that began with no span. So they go by the header's version. If that one has a migration, every version counts from the first with a span.

Two things follow, until the group's first write at version 7. A function with a migration keeps its longest span. And one whose span was ever taken away and deployed again ends no such group: the earlier release kept the first span's date, which can't be told from a true one.
