# `remove --dead` retired living nodes that only its entry couldn't reach

**Found by** an independent tester (a model), working on changes of nodes.

**How it showed.** One regional was cut from two edges. Its `status` called them silent, both removals exited 0, and 10 of 10 groups were lost with no disk failed.

**Cause.** The command went by one query from its entry, and nothing counted what a removal would strand.

**Fix.** The entry asks every member (`node/dead.go`). Each regional, and each edge that has shared a group with the target, tries to reach it. Each also counts the groups, among its voters and in its shards of the directory, that would newly lack a quorum of unretired disks. The directory is asked about each, since a replica may be stale.

The removal is refused if anyone hears the target, or if the count isn't zero and `--lose-groups` wasn't given. The request names the version of the catalog that was counted by, and the root refuses it if any member has changed since. The entry then counts again, so of two removals at once only one passes.

Silent nodes hold nothing up. A node of an earlier release counts as silent: the question is the body of an ordinary query, which it answers with nothing.

**Tests.** Three stories in `disks_retiring_test.go`, each with the mutants that it catches.

**Cost.** Every node reads its voters' records and its shards once, beside its turns. The command takes up to 4 s longer beside an outage. At an entry of an earlier release it needs `--lose-groups`. `revoke`, and a removal through the API without `"dead"`, are not checked.
