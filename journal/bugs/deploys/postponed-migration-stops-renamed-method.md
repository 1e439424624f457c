# While a migration is postponed, a renamed method has no name that works

**Found by** an independent tester (a model), trying to break [the closing of streams](deploy-loses-causal-adds.md). It is a cost of that fix.

**How it shows.** A site is out, and a deploy with a migration renames a write. The old name gets 404 and the new one 503, until the site is back or removed.

**Cause.** The new method can't run on state that hasn't been migrated. The old one has been removed, and a removal holds at once, as a narrowed access rule does.

**Narrowed.** Since a write [runs at the owner](../../decisions/bounded-and-causal/causal-writes-at-the-owner.md), only a site with a stream holds up a migration: one with local writes, or a far one that was writing.

**It stayed open** for those. To run the removed method would keep open what a deploy may have been made to close. Undoing the fix would bring back lost writes. A deploy that keeps the old method beside the new avoids it.

**With local writes, the new name had no fix.** The absent site may go on acknowledging writes of the old code, and those must outlast its cut. If the group migrated first, they would have to be [merged afterwards](../causal/stored-late-writes-merge-wrongly.md), which can't be made right. Both causal samples declare local writes.

**Without them, we tried a design and didn't build it.** An absent site can save nothing once all its buddies have promised, on their disks, to hold no more for it. Its stream could then be sealed. But the site may still be serving, beside a buddy:

| if | then |
| --- | --- |
| that buddy starts from an old copy of its disk | It has forgotten its promise, and the site says `Saved: yes` of a write to a sealed stream. One old disk would lose a saved write |
| the site hears of a later deploy that declares local writes | It answers `local` on a sealed stream |
| the promise is replaced by a lease that the site keeps to | A stopped clock loses a saved write |

The first could be closed if a site counted a buddy's word only from the [lineage](../causal/crashed-site-waits-for-absent-buddy.md) that it had before the stream opened. Then each boot of a node would have to end all the streams that it is a buddy of, and it would keep each promise for good.

**Fix.** The promise changed: a `local` write no longer outlasts a change of its group's code. So no migration waits for a site, and [postponement is gone](../../decisions/deploys/migrations-as-a-list.md).

**Test.** The story "a step comes with a renamed method while a site is cut off".
