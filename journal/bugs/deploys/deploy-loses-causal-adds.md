# A deploy that renamed a counter lost acknowledged adds

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** With no fault, one client added at an edge while another took the count elsewhere, and a migration moved the counter with a get, a put and a delete. Half of 24 groups ended with a wrong total.

**Cause.** A site's writes could reach the owner after the migration. The owner [migrated the former values with and without them](../../decisions/bounded-and-causal/late-writes.md), and merged the difference.
That is right only for a migration which treats each key by itself, draws no random number, reads no time and sends nothing. Here the difference was a put, which a concurrent delete took whole.
Ten other bugs had the same cause. Replaying a log would be no better: a message can't be unsent, and a replayed delete takes adds that it never saw.

**Fix.** A migration commits only on a state with no open stream.

| step | what happens |
| --- | --- |
| a call finds the group outdated | The owner asks each site to end its stream, and opens no other. The call waits |
| all are sealed | The migration runs, and the sites open again |
| a holder is found down, or 2 s pass | The migration is *postponed*. The state says so, the other sites open again, and all run the old code. `status` names the node |
| the streams that it waited for are sealed | The owner tries again, with no need of a call |

The old code runs only what both versions allow, so a narrowed access rule holds at once. A site that is cut off runs its copy's code, which is safe because its stream is still open.
A stream's opening stamps a new group with a version, or two sites could begin it with different code. If a later deploy drops the hook, a postponed group still runs it.
A migration that fails is listed by `failed`, since no caller may be there to see it.

The merge by difference stays for writes that the second release left late on its disks. Their streams don't hold up a migration, which they may need.

**Test.** The simulator's stories "a pot is moved with a put, and taken, while a cut-off site has an add to it" and "a migration with messages, chance and lifetimes meets a cut-off site's writes". `TestDeploysThatMoveEveryKeyLoseNoCausalWrite` now moves counters by puts too. The story "writes that the second release left late arrive" starts from that release's disks.

**What we got wrong.** The first design kept every site closed while one was out, so all calls went to the owner and no cut-off site could write. Our first version was driven only by calls and renewals, which can be 4 s apart: each attempt then ran out of time, and the sites closed and opened for ever.
It also ran the old code for an impatient call without noting that, and the next deploy dropped the migration.

**Cost.** A site that is out keeps its groups on their old code until it returns or is removed: with 2% of edges out, that is 18% of groups with ten sites. The first call after a deploy with a migration waits a few round trips, or up to 2 s beside a failure. A site that is cut off in the moment between its two streams can only read. The header has a new flag, so the disk format rose to 4.
