# A damaged seat of an idle group with a minted name was never copied again

**Found by** the simulator: a regional reported a group under strength for ever. No data was lost, and the group's next write would have mended it.

**Cause.** A seat that drops its damaged state raises its promise, and has the owner send it an update, which it refuses. That refusal is how an idle owner learns of the loss.
The owner takes the seat to hold all, so the update is bare, with no header. But a seat from a minted name's birth, with no state, votes only under a config that the directory
allows, and a bare update shows it none. So it stayed silent.

**Fix.** A refusal is no vote, so an emptied seat gives it whether or not it may vote. The story "a replica of a minted name that is never called restarts with a key missing" failed before.
