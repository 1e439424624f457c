# A client goes back to a replaced value, with the owner in reach

**Open.** **Found by** an independent tester (a model), working on causal groups.

**How it shows.** Bob's put is pending at a site. Ann's overwrites it there, and her repeat elsewhere commits first. With no fault, a client sees `bob`, `ann`, `bob` in three cases that [the wait for a rival](reader-goes-back-beside-a-retried-put.md) misses. Nothing is lost.

| case | cause | test, expected to fail |
| --- | --- | --- |
| Bob's next write leaves before his put is answered | It names the put in its order, and the wait goes by the session alone | `TestNoClientGoesBackAfterAPipelinedWrite` |
| A reader has a short timeout | A call waits for half its timeout at most, and is then shown the overwrite | `TestNoClientGoesBackAfterAReadWithAShortTimeout` |
| Ann's own put returns the old value, or she has read it | The overwrite runs at once, and her session then names both writes | `TestNoClientGoesBackAfterItsOwnOverwrite` |

**What we tried.** For the first case, the wait also counted the writes that a call's order names. That closed it, in 4 of 4 runs. But each write of a pipeline then waits for the one before it to commit, and those that overtake it are sent again. We left it out, since it stalls and fails ordinary writes. With one shared key, and the owner 200 ms away:

| load | without | with |
| --- | --- | --- |
| 12 writers, in pairs of writes at 60 Hz, no fault | median write 183 ms, longest 951 ms | 1,112 ms, and 4,539 ms |
| Their site and its standby are cut off under a lighter load | no write fails, longest 1,052 ms | 5 of 888 get `session_behind`, longest 5,020 ms |

We built nothing for the other two. The second could fail the call instead, so that a client with a short timeout would often get no answer on a shared key. The third needs the overwrite itself to wait, which [locked players out](shared-key-locks-players-out-of-cut-off-site.md) before.
