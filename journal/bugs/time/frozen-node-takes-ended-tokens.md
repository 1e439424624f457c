# A node whose date was frozen too takes ended tokens as it wakes

**Fixed after a boot whose clocks missed all of the stop. Open where half of the edges ran on, and otherwise an assumption.** Found by an independent tester (a model), by reading. The simulator shows the node's time; no real process was tried.

**How it shows.** A node misses some time on all its clocks, and takes tokens that ended during the freeze.

**What was mended.**

- A node in doubt went by its own time, though it had heard a later one. Regionals that had all been frozen did so for as long as their dates stayed wrong. Such a token now gets 503.
- A resting node went on until its own next probe was answered. Its peers now [tell it the time](lagging-caller-hides-a-freeze.md) as it wakes.

The stories "every regional is frozen with its date, and checks tokens" and "a resting node wakes from a freeze of all its clocks, and checks tokens" failed before that.

**Why the rest has no fix.** Take two runs in which a node is cut off. In one it is then frozen until a token has ended, and in the other it isn't. Its clocks and all that it has received are the same in both, so it answers that token alike. In the second it must serve it, or no cut-off site could serve any player.
The caller's time is no evidence against the caller.

The seeds with wrong clocks showed one more case. If most regionals and most edges are frozen together, theirs is the cluster's time, and tokens go by it until most regionals' dates are set. To go by the others would let a minority of wrong clocks refuse every player.
Half of the edges are enough, since a tie goes to the regionals. One seed of 600 showed that, with five nodes of seven frozen, so the check of tokens now lets a tie pass too. The seeds still draw it, and hold keys and timers to their lengths.

Another seed was first taken for the same case, wrongly: only three nodes of seven were frozen. In one metro the frozen regionals had heard only two edges, and had outvoted the sound one. The other metro's regional kept the right time and said so at every poll, but tokens went by its word only for a moment each time.
They now go by it for as long as it stands. A regional that is ahead alone steps back within a poll, so its word lasts only if most of its edges agree.

A stricter check then showed the like after a boot, in one seed of 1,186. All nodes but one edge were off, and most regionals' clocks had missed the stop. With no node left running, that looks just like a short stop. One edge's word could make it 503, but one wrong edge could then refuse every player after a power cut.

We tried that in the simulator, with one take of each story: a starting node judged tokens by one running edge's time. The test no longer showed the bug. But that edge is itself 9.8 s late, and a node that restarts afterwards is 30 s late again. So it wasn't kept.

**The fix for a boot.** A clock that missed a stop says that its machine booted just as it went down. [Tokens now wait](../../decisions/time/going-on-after-a-power-cut.md#clocks-with-no-battery) until such clocks are set, for up to five minutes (version 8). The story "the clocks miss a power cut, and are set later" holds that.

Seed 2290 then drew the tie in a boot: all regionals and two edges of four were off for 33 s, and the regionals' clocks missed 29 of those, so they looked like clocks after a true short stop. Each regional asks two edges, of which one had run on. We tried to let tokens go by the time of half of the edges that are heard. It changed nothing: by then those edges had stepped back to the regionals, and one edge's word must not refuse every player. So the check lets that tie pass as it does a freeze's.

**Tests.** `TestNoTokenOutlivesItsEndAtANodeWhoseDateWasFrozenToo` is expected to fail. So is `TestNoTokenOutlivesItsEndAfterMostNodesWereFrozenTogether`, for the case that the seeds' check of tokens lets pass. So is `TestNoTokenOutlivesItsEndAfterTheRegionalsClocksMissMostOfAStop`, for the tie in a boot.
