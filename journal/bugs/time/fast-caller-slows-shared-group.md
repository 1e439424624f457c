# One player with a fast clock slowed a group's other writers

**Found by** an independent tester (a model), working on time. It came with [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md).

**How it showed.** A player whose time was 3 s ahead kept making writes that used the time. The tester saw another player's median write in that group go from 5 to 96 ms, on a busy machine.

**Cause.** The gate (`invoke/time.go`) held such a run until a poll had ended, and the run kept its group's turn meanwhile. A caller with no time did the same for a round trip, and both did so at far sites too.

**Fix.** The run is dropped. Its call waits beside the group, and runs again once the time is borne out. Only the writes that its client has ordered after it wait behind it.
A slow run asks for its witnesses as it begins, so it is seldom made twice. In the tester's script the median is now 8.5 ms without that player, and 7.3 ms with it.

**Tests.** The stories "a write awaits witnesses at an owner, beside another caller's" and "… at a far site …", and two mutants.

**Cost.** Such a write runs twice, and logs twice. A message that uses the time still keeps the turn for its round trip, since messages mustn't pass each other.
