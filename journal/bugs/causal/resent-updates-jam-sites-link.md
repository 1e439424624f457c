# Answers repeated a round trip's updates, and jammed a site's link

**Found by** an independent tester (a model), checking a record of clients' calls. [The fix for a missed update](missed-update-strands-sessions.md) caused it.

**How it showed.** With no fault, 250 small causal writes a second went through one site, on a link of 10 Mbit/s. It was sent 5,100 bytes a write in place of 1,600, and the median call took 600 ms in place of 27.

**Cause.** Each answer repeated the changes since its call had left. A queue on the link made that more, and so the queue longer.

**Fix.** Each of an owner's lanes repeats at most 64 KiB to a node in a quarter of a second.

**What failed.** With half that share, the stories "players share a key at a site that is cut off" fail.

**Test.** The story "many calls overlap at a site that is far from the owner", with a mutant.

**Cost.** Up to 2 Mbit/s for each lane and site. Past that, a missed update can again strand a session.
