# A box that was replaced beside an outage left `status` under strength

**Found by** an independent tester (a model), trying to break [the fix for clean removals](clean-remove-beside-outage-leaves-under-strength.md).

**How it showed.** One of a minted name's edges is out. Another is drained and removed, and a new box takes its name. `status` then said that a group was under strength until the first was back or removed, and a rolling restart waited. No group was at risk.

**Cause.** A disk counted as drained only while its node stayed removed. `drain --undo` ended that, since it may also refill a disk that was drained and never retired.

**Fix.** At a removal the root looks whether the end of this very drain is on record, and if so notes the disk in the member, as `vacated`. A retired disk takes no seat, so that stays true. The member's `handed_over` wouldn't do: it rests on the word of whoever asks for the removal.

**Tests.** The story "one of an unused name's edges is out, and another is removed after a drain and replaced" has the check of the test that was expected to fail. The mutant "an undone drain counts at a removal" shows the write that a looser rule would lose.

**A second replacement.** At first only a name's last such disk was noted, so an earlier one counted as lost again. From cluster version 7 the member has a bit for each of its last 32 incarnations. The story "one of an unused name's edges is out, and another is replaced twice" fails without them.

**Cost.** Two more fields in a member's record.
