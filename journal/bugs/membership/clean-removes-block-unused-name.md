# Two clean removals beside one outage refuse a name's first call

**Found by** an independent tester (a model), trying to break the fix of [clean-removes-spoil-lists-beside-one-outage](clean-removes-spoil-lists-beside-one-outage.md).

**How it shows.** One of an unused minted name's five nodes is out, and two others are drained and removed. The name's first call gets `no_quorum` until the first is back.

**Cause.** A birth elsewhere needs the word of every surviving node of that name. Only lists count a disk that was closed for good.

**Fix.** For a name that has lost too many disks, a quorum of answers and closed disks now shows that it is unused. Its first voters that hold nothing vote only once the directory has the group, so the silent one can commit nothing afterwards.
It may still have begun the group. So the birth is in a generation of its own, and that beginning is deleted when its node returns.

**Wrong guess.** Any later generation would do. But a restore takes such a group for one that it has revived, and may delete it. So revivals now begin at the second.

**Tests.** Four stories in `third_drain_test.go`, which catch a mutant of each half. The tester's script holds on real processes.

**Cost.** The directory keeps such a name's entry for good, even after its life span.
