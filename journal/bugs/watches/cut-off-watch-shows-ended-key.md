# A watch at a cut-off site showed a key for 10 s after its end

**Found by** a review (by a model) of what the docs admitted.

**How it showed.** A causal site was cut off, and a key's lifetime ended. Reads there no longer had the key, but a watch kept it until its held read ran out.

**Cause.** A site answered a held read early only if its version had risen. The owner raises the version when it removes an ended key, and the owner was out of reach. A site that had restarted in the cut never answered a held read at all.

**Fix.** Ten times a second a held read looks in its site's index of lifetimes, pending writes included. An end is news at the same version. An owner that is in reach gets a second to tell it first. A copy with no stream answers too, if the owner is out of reach.

A key may also end between two reads, and no request says when the last one ran. So a read looks as far back from its start as it has waited. The same end may then be told again, at intervals that double. A WebSocket and our clients drop such repeats.

**Test.** The simulator's four stories in which "keys end at a watched" site or owner, and the mutant "a site's watch overlooks the end of a key".

**Cost.** A few more runs of a watched read after each end, in a cut. A watcher over plain HTTP that rests between two reads may hear of an end in that rest as much later as it rested.
