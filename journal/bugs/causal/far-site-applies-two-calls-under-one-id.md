# A far site applied a second call under a used ID

**Found by** an independent tester (a model).

**How it showed.** A blind write was saved at its owner. Another argument then went under the same ID to a far site, marked fresh. Both got 200, and both were applied. The project's clients never mark such an ID.

**Cause.** The site answers before it has asked anyone, so it had only the caller's word that the ID was unused.

**Fix.** From cluster version 7, a far site answers early only a call with no ID. Until then the earlier release's sites take the caller's word anyway, and owners must honour their leases.

| not chosen | why |
| --- | --- |
| Keep the second write at the merge | That takes back a `Saved: yes` |
| Put a hash of the call into its UUID | Another call could still use that ID first. To refuse that, a node must tell such an ID from a random one, and a UUID has too few bits for a mark, a hash and enough randomness |
| Have the site give out the IDs | No other entry could take a hedge while that site is out |

**Tests.** The story "another call under a used ID is marked fresh, and comes to a far site", and `TestAFarSiteAnswersOnlyABlindWriteWithNoID`. The stories of repeats and leases now play at version 6, and the seeds' clients send some causal puts with no ID.

**Cost.** A client's causal write always takes the round trip to the owner, so it is late in a group that players in several metros write.

**Wrong guess.** That was thought to spoil the main job. It doesn't, since a tile's owner is near its players. These are the causal writes that were on time in `commute` (20,000 players, 3,000 calls a second, 20 s, seed 46101, 32 cores, builds in turn):

| city | before | after |
| --- | --- | --- |
| `far-32` | 99.53, 99.90, 99.98% | 99.47, 99.93, 99.96% |
| `far-32-dense-2ms` | 99.96, 99.98, 99.95% | 99.97, 99.97, 99.99% |
