# A group that moved behind a cut answered beside its recovered self, five minutes after the cut

**Fixed. Found by** a developer (a model), who named it as what [an earlier fix](moved-group-outlives-its-recovery.md) rested on. Another showed it in the simulator.

**How it showed.** A group moves behind a cut, and is recovered from the voters that it has left. The cut heals, but the edges reach only the root, and not the group's shard of the directory. Five minutes later they answered strict reads from the old state.

**Cause.** Calls waited for the move's publication only while the tenure was new.

**Fix.** A voter that is woken with an unpublished move, while its node's tenure has lapsed or is new, is noted in memory. Its calls wait until that move is published. A restart makes the tenure new again.

**Cost.** If the directory stays out, such a group stays stopped. That takes a move away from a node whose disk was once given up.

**What it rests on.** An unsettled voter is woken at least every five minutes, and the doubt lasts 43 s longer.

**A third suspicion** was a tenure that one regional renews for ever, and that is thus never new. It didn't show: the group takes that regional for the voter that it has lost, so the recovery finds the later config, and is refused. If that regional is silent too, a recovery needs `--force`.

**Tests.** The stories "a group moves behind a cut, is recovered, and then reaches the root for minutes and not the directory", with its mutant, and "a group moves to edges that only one regional reaches, and the voters that it has left are given up".
