# An ended client's local write can land on top of its successor's

**Open. Found by** a developer (a model), as a form of [late-write-passes-local-write](late-write-passes-local-write.md).

**How it shows.** A cut-off site takes a client's write, and the client ends. The next client is given no session. It repeats the write beyond the cut, which fails, and then saves another. When the cut ends, the first write takes effect last.

**Cause.** A stop turns back attempts that have yet to run. This one has run.

**No fix.** The site has answered `local`, and others may have built on the write, so to drop it would lose acknowledged data. To put it first, the later write must wait for every site, since none can tell which holds it.
With no session, a failed repeat looks just like a failed first call. So that wait would follow any refusal under a program's own ID. It was tried, and [stopped such apps](refused-own-id-blocks-later-writes.md) whenever one site was out.
A program that hands its session to the next client is safe.

**Test.** `TestAWriteStopsAnAttemptThatACutOffSiteHasRun` was expected to fail.

**Ended.** The writes at a cut-off site that this needs were [removed](../../decisions/bounded-and-causal/leftover-writes.md). `TestACutOffSiteTakesNoWriteThatCouldGoWrong` demands their refusal.
