# While a migration is postponed, a renamed method has no name that works

**Found by** an independent tester (a model), trying to break [the closing of streams](deploy-loses-causal-adds.md). It is a cost of that fix.

**How it shows.** A site is out, and a deploy with a migration renames a write. The old name gets 404 and the new one 503, until the site is back or removed.

**Cause.** The new method can't run on state that hasn't been migrated. The old one has been removed, and a removal holds at once, as a narrowed access rule does.

**Open.** To run the removed method would keep open what a deploy may have been made to close. Undoing the fix would bring back lost writes. A deploy that keeps the old method beside the new avoids it.

Postponing could be made rarer. Without local writes, an absent site can save nothing once all its buddies have promised, on their disks, to hold no more for it. Its stream could then be sealed. That isn't built.

**Test.** `TestARenamedMethodCanBeCalledWhileASiteIsOut` in the simulator is expected to fail.
