# A refused deploy left its lower bound in force

**Found by** a review (by a model) of [the notice of a lower bound](../causal/cut-off-copy-keeps-longer-bound.md).

**How it showed.** A deploy from 20 s to 2 s was refused, because a node was out or because it also changed the level. From then until the next deploy, a cut-off copy refused reads after 2 s.

**Cause.** The notice was given before anything else was checked, and never withdrawn.

**Fix.** A change of level is checked first. A notice that no deploy has followed is withdrawn ten minutes after the old bound has passed, and the refusal says so. The root takes a deploy that lowers a bound only while its notice stands, so no clock decides whether that is safe.

That check closed a hole too. A node that hadn't heard of a raised bound could lower it with no notice, and a cut-off copy then went on answering by the old one.

**What remains has no fix.** The commands now [wait](lower-bound-needs-second-try.md), so it takes a deploy that is given up. During an outage, the lower bound holds from the first try until it is withdrawn. Any node may be cut off just before the deploy, unnoticed, so it must know the lower bound by then. Those that don't must have been out for the whole of the old bound. So the notice must stand for that long, and a node that has it can't tell, once cut off, whether the deploy has followed. No answer is wrong meanwhile: reads are only refused sooner.

**Test.** The simulator's stories "a deploy that lowers a bound is refused, and never repeated", "…is refused for its level" and "a bound is lowered through a node that hasn't heard it raised". `TestADeployThatIsRefusedInAnOutageLowersNoBound` is expected to fail.

**What we got wrong.** Withdrawing the notice at each refusal looks right, but then no bound could be lowered in a cluster that always has some node out.

**Cost.** A deploy that is repeated over ten minutes late begins its wait again.
