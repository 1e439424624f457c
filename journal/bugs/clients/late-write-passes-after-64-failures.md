# A delayed write could still land last, after many failures or in a causal group

**Found by** an independent tester (a model), trying to break the fix of [refused-strict-repeat-fences-nothing](refused-strict-repeat-fences-nothing.md).

**How it showed.** A server repeated a stopped server's write, which waited at a paused entry. The repeat failed, and the next write was saved. The entry resumed, and the first write replaced the second.

**Cause.** A client called each failed repeat off with a call of its own. That was too dear to do more than 64 times for a group, or at all in a causal one, where it waits for every site.

**Fix.** The next write carries those IDs as its *stops*, and the owner stores their wide fences in that write's own commit. Nothing waits, so the call-offs and their limit are gone.
A client goes on sending them until an answer says that they were stored. An older node and a cut-off site don't say so.

An attempt carries 32 IDs, and the write runs once it has brought the last. Past [512](servers-stop-each-other-after-outage.md) the client sends one that stands for all. Its fence turns back any of that caller's ordered attempts with an older session. The write that brings it is checked first, so it passes.

| not chosen | why |
| --- | --- |
| Count only the call-offs that still wait | Tried. A player who had once passed its rate then [saved nothing more](call-offs-eat-players-rate.md) |
| Always stop all IDs | All of a game's servers are one caller, so each failure would cost the others a round trip |
| Send every ID, with no limit | A long outage's failures would have to be worked off before the next write |

**Tests.** The stories "a strict write arrives after the next one has stopped it" and its neighbours, `TestAPlayerStopsOnlyAFewIDsThatItCouldUse`, and the conformance stories "a repeat that no owner has answered is settled too" and "a write stops the repeats before it, however many have failed".

**Cost.** It needs cluster version 7. Each ordered write looks up one more record. A fence for all IDs is a record that stays, and costs each of that caller's other clients one round trip. Local writes needed [a fix of their own](late-write-passes-local-write.md).
