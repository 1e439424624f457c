# Two clean removals beside one outage refuse a name's first call

**Open. Found by** an independent tester (a model), trying to break the fix of [clean-removes-spoil-lists-beside-one-outage](clean-removes-spoil-lists-beside-one-outage.md).

**How it shows.** One of an unused minted name's five nodes is out, and two others are drained and removed. The name's first call gets `no_quorum` until the first is back.

**Cause.** A birth elsewhere needs the word of every surviving node of that name. Only lists count a disk that was closed for good.

**Not fixed.** A quorum of answers and closed disks could do, if those that answer can't begin the group afterwards. That has not been tried.

**Test.** `known-issues/clean-removes-block-unused-name` is expected to fail.
