# A backup is a list of exports

## The problem
A backup must be taken under load, and restore into a cluster of another shape.

## Options
None but the first was built, so there are no figures to compare.

| option | against it |
| --- | --- |
| list each function's groups and export each one through the public API | groups are saved at different moments |
| copy every node's store | tied to the old nodes; and a node that starts from an old copy is, by design, treated as empty |
| a consistent cut, with markers on the messages between groups | every group must take part, idle ones too, and an idle group is meant to cost nothing |

I chose the first. The platform promises order only within a group, so a backup that is exact within each group loses little. What it
first lost was exactly-once delivery of a message sent while the backup runs; see below.

## What the test found
The restore test repeats, in the new cluster, requests that the old one had applied. They ran twice: a group's archive left out
its request records. Archives now carry them, up to 12 MiB with the state. A hot group's records may not fit; the archive's horizon
then rises past them, so a repeated UUIDv7 gets `request_expired` rather than a second run. Other IDs have no time in them, so they are
saved first.

A function's migration hook goes by version numbers. A restore therefore deploys every version in order, and refuses if the numbers
of a migrating function can't be kept.
