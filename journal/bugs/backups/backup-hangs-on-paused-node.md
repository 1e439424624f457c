# A command waited for ever on a paused node

**Found by** an independent tester (a model), working on backups.

**How it showed.** One of three regionals was paused just after `backup --dir` had chosen it. After 120 s the backup had neither ended nor said anything.

**Cause.** An operator's request has no deadline, and a paused process's kernel keeps its connections open. Every command had this, and so had `client.Admin`.

**Fix.** A deadline would break large exports and slow links. So while a request is open for more than 2 s, `Admin` asks the node's `/healthz`. Any answer counts, even a refusal.
After two probes of 4 s with none, the request ends as `unavailable`, with its outcome unknown. A command that may repeat it goes on through another node.
Bulk requests take turns among the regionals, and would each have paid those 10 s. They now leave an entry that didn't answer alone for a minute.

**Tests.** `TestAnOperatorsRequestEndsOnlyWhenItsNodeIsSilent`, `TestBatchesLeaveAnEntryThatIsOut`.

**Cost.** One small request every 2 s for each slow one. A pause of over 10 s now fails a command that has only that node. A proxy that wedges one connection and serves others is not noticed.
