# A release works at two cluster versions

**Problem.** The node worked at versions 5, 6 and 7, so that it could run beside programs of any of them. That took 67 tests of the version, many on a call's path, and mechanisms of their own:
a confession by an empty vouch, births that waited for a second sync, moves that could not be revoked. Four open bugs could show only at the old versions. A fourth version would have added to each.

**Options.**

| option | cost |
| --- | --- |
| Keep every version | Each feature is written once for each version that lacks it, and the simulator's upgrade seeds are shared among ever more starting points |
| Work at the last release's version and at our own | An older cluster needs one stop of all nodes, or one rolling upgrade for each release in between |
| Work at our own only | Every upgrade needs a stop |

**Choice.** The second. Decoders stay, since stored data must open whole. Only the code that *wrote* old forms went.

A disk below the oldest version is raised as it is opened, as formats 1 to 4 already were. A regional then records that version in the root without asking which release each member last ran.
The first draft asked, as `upgrade finish` does, and one dead edge would have kept every regional from publishing its restart.

A frame's version is no longer checked against the oldest. The handshake already demands a version in common, and an empty node of the last release sends frames of version 5 until it has read the root: ignoring those would have kept it from joining during an upgrade.

**Tests.** Stored clusters of formats 1 to 7 open in the simulator. Stories that needed an old version only to get a header with no era, or a move that can't be revoked, now write such a header by `Amend`.
Those that tested the refusal of a feature at version 5 or 6 were deleted with the refusals.
