# After a deploy, a repeat replaced an early answer

**Found by** an outside check on real processes, under default settings. A far site answered a blind write with `yes` under version 1, and was cut off. A deploy with no migration followed.
A repeat of that ID ran at the owner under version 2, gave another result, and was stored. The site's run was then skipped as the repeat.

**Cause.** [Early answers](../../decisions/bounded-and-causal/causal-writes-at-the-owner.md) rest on all blind runs being alike, which holds only under one version of the code. The reverse was open too: a site may hear of a deploy before its owner does.

The owner can't tell a repeat from a new call that isn't marked fresh, and the site that knows is out of reach. These were weighed by reasoning; only the last was built.

| option | verdict |
| --- | --- |
| Every deploy closes the streams first, as a migration does | One dead far site keeps the old code in force, for a fix too |
| Every write that isn't fresh waits for the streams of earlier code | Plain HTTP callers are refused for as long as the site is out |
| Such a write runs under the earlier code, if it is blind there | Nobody waits. But a player chooses its IDs, so it could choose the code that a deploy has just mended |
| The site's run replaces the repeat's | The repeat's caller was told `yes` too, and later writes have read it |
| A lease that the owner keeps in memory | No commit for it. But each new owner must assume a full one, so new calls are refused after every move |
| **A lease in the stream's record, on the times in IDs** | Chosen |

## The lease

A stream's record holds `Until` and `Floor`. The site asks for both with its renewals, and goes by what its copy shows.

| rule | without it |
| --- | --- |
| A site answers a client's ID early only if it is a UUIDv7 whose time is at most `Until` | An ID from a fast clock, or with no time, passes for a new one |
| It does so only under a version that has already written the group. No owner runs an earlier one | The owner runs the repeat under the code before |
| `Floor` is the earliest version under which it has, or will make, an early write that has yet to commit | A renewal overtakes a push, and frees the repeat too soon |
| The owner holds a write that isn't fresh and has no record, if a stream covers its ID and has a `Floor` below the version that would run | The bug |

A held write has the site push and renew, and the buddies push. If that doesn't settle it within 1.5 s, it gets `no_quorum` with `applied: "unknown"`.
Both sides compare the same two numbers, so a wrong clock costs early answers or waits, never a result.

**Price.** A site that answers early commits once per renewal, every 4 s. Its lease lasts 6 s, to span that. So if a deploy follows an outage's start within 6 s, new IDs from that time that aren't marked fresh are refused until the site is back or removed.
No lease can make that window zero, since a site needs time to learn of a cut. Calls that are fresh, or have no ID, take no new step at the owner. Others look at the streams once for each owner and version, unless one is behind.
A fresh ID that is no UUIDv7 is no longer answered early. The clients make no such ID.

**A wrong guess.** The story for `Floor` first had one small write, and its mutant survived: a site that is urged pushes before it renews. It takes more writes than one window holds.

**A fresh ID that another client uses too** lets both calls apply. That is the caller's broken word, and to check it is the trip that an early answer saves. The clients mark only IDs that they have made themselves.

**A method that has become a read** was missed at first, and a tester got the read's result for such a repeat. If any version had it as a write, a call under a used ID now goes to the owner, and waits there as a write does. The first try took any read that brings no time for such a call, and forgot sites that are cut off. The second forgot those with local writes, which now refuse it too.

**Tests.** The stories of `lease_test.go`, with eight mutants.
