# A client goes back to a replaced value, with the owner in reach

**Found by** an independent tester (a model), working on causal groups.

**Fixed** since a causal write [runs at the owner](../../decisions/bounded-and-causal/causal-writes-at-the-owner.md): no call is shown a pending write while the owner is in reach. The waits below are gone, and the two tests that were expected to fail hold the promise.

**How it showed.** Bob's put is pending at a site. Ann's overwrites it there, and her repeat elsewhere commits first. With no fault, a client saw `bob`, `ann`, `bob` in three cases that [the wait for a rival](reader-goes-back-beside-a-retried-put.md) missed. Nothing is lost.

| case | cause | fix |
| --- | --- | --- |
| Bob's next write leaves before his put is answered, and he then reads | That write takes his session past the overwrite, and only a session that was short of it waited | A read waits if its session names the rival at all. Writes wait no more than before |
| Ann reads while her put is on its way, and again after it | The same | The same |
| A reader has a short timeout | A call waits for half its timeout at most, and was then shown the overwrite | Such a read is shown the site's stream up to the write before the overwrite |

**Test.** The three stories "a repeat overtakes…" that use `neverGoesBack`. Each story was a test that was expected to fail.

**Cost.** More reads take a trip to the owner, in the half second after one client has overwritten another's pending write. In the simulator, 4 or 12 players put and read one key in turn, with the owner about 10 ms away. The median read and write stayed as they were, the slowest tenth of reads began at 8.7 ms where it had at 6.7, and no call failed in a cut. We didn't measure it with a far owner.

**What that left.**

| case | cause | test |
| --- | --- | --- |
| A write's own result shows the overwrite, as a swap's does | The write runs at once. To hold it [locked players out](../security/shared-key-locks-players-out-of-cut-off-site.md) before | `TestNoClientGoesBackAfterItsOwnSwap` |
| A read with a short timeout follows a write that took its session past the overwrite | It must see its own write, so it can't stop short. It could only fail, as it then often would on a shared key | `TestNoClientGoesBackAfterAPipelinedWriteAndAHastyRead` |

**What we tried.** For the first case, the wait once also counted the writes that a call's order names. That closed it, in 4 of 4 runs. But each write of a pipeline then waits for the one before it to commit, and those that overtake it are sent again. We left it out, since it stalls and fails ordinary writes. With one shared key, and the owner 200 ms away:

| load | without | with |
| --- | --- | --- |
| 12 writers, in pairs of writes at 60 Hz, no fault | median write 183 ms, longest 951 ms | 1,112 ms, and 4,539 ms |
| Their site and its standby are cut off under a lighter load | no write fails, longest 1,052 ms | 5 of 888 get `session_behind`, longest 5,020 ms |

Both open cases would close if a repeat first had every site hand over its writes and promise not to run that ID. We didn't build it: most repeats are sent because a site is slow or out, and each would then wait for that site.
