# Which answers need no quorum

**The rule.** An answer that rests on absence, of a record or of a later state, needs a quorum's word from after the call arrived, or must say that the outcome is unknown. An answer that rests on something committed, which nothing takes back, needs none. A record is no such thing: [a restore takes it back](../../bugs/backups/deposed-owner-confirms-undone-write.md). A copy serves only at the level of its own header.

Several bugs broke that rule, so we read every path that answers without a quorum. These stay.

| answer | why it is safe |
| --- | --- |
| "Was deleted" | A delete is never undone |
| A read that brings a voter's read ack | The two are a quorum, and the ack is from after the call arrived |
| `out_of_turn`, an expired forward, and overload | They speak only of this attempt, which is sent again |
| A bounded read, at an owner or a copy | It has a confirmation within its bound. One under a used ID, or one that meets an ended key, is confirmed afresh |
| A causal read, at an owner or a site in reach of a quorum | It meets its token, and the level allows lag. An owner's confirmation is under 4 s old. A site renews every 4 s, and stops after 20 s |
| A causal read at a node that is cut off | It meets its token, and the level promises that it is served |
| A repeat, from its record, at a cut-off site with an open stream | No delete or import commits beside that stream |
| A write that a cut-off site refuses | Under a fresh ID there was no other attempt. Otherwise it says `"unknown"` |
| A `local` write | Its answer says that another run may count |
| A far site's early answer | The run is blind, and the caller has said that the ID is fresh |
