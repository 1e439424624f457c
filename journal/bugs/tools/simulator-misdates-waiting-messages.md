# The simulator gives a waiting message the version of a later frame

**Found by** seeds 3718 and 3764 at d10de7f0, and 1136 at 97429fde: "r2 has a disk of format 7, and a release of version 7 to 8, but takes a message of version 8".

**How it shows.** A message of version 7 waits in the port of a lane that is detached. The upgrade is finished, and the same peer's next frame is of version 8. Before the hub takes the news of the root from it, it has the lanes handle what is waiting. The disk is still of format 7, as it may be.

**Cause.** The check didn't know a message's own frame. It went by the oldest of the peer's frames in the hub's present turn, which was enough while every message was handled in the turn in which it came. Since lanes take their own turns, a message may wait through several.

The guess could also miss a fault: a message of version 8 passed if one of version 7 had come from that peer in the same turn, or if none had.

**Wrong guess.** We suspected the new messages of version 8: catching up at second hand, config, the root's survey. With each message's version in the trace, those that were blamed are an update of the root and a call, both from frames of version 7. The node was right.

**Fix.** A message's `Sender` carries the version of its frame, the trace shows it, and the check goes by that alone. No seed draws differently, and all three pass.

**Test.** The story "messages from before an upgrade's finish wait for slow lanes, and later ones come behind them" fails the old check in its fourth take. Under the new one it catches the mutant "a node hears a version that it has yet to take on".
