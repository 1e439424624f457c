# An app that restarts amid its repeats couldn't finish them beyond the cut

**Found by** an independent tester (a model), as a form of [second-restart-strands-repeats](second-restart-strands-repeats.md).

**How it shows.** An app saves its first repeat beyond the cut, drops that from its list, and restarts. The other repeats get `session_behind` until the site is back or removed. They are saved if it repeats the whole list.

**Cause.** They name the site's run of the first. Only the first repeat's answer stands in for that, and it went with the client.

**What was weighed.** Each write could bring the receipts of all before it, but a call may bring only eight. A client that could read tokens could make one of them all, which only the Go client can. Neither has been built. Without [the fix that caused this](repeated-writes-lack-what-was-seen.md), repeats show before their causes, which is worse.

**Ended.** [Clients repeat no local write](../../decisions/clients/clients-in-a-cut.md) any more, so there is no list to finish. The conformance story "a local write is never sent again" demands that.
