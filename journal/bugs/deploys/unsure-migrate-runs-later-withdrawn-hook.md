# After `import --unsure migrate`, an uncalled group runs a hook that was withdrawn

**Found by** an independent tester (a model), working on the operator's tools.

**How it shows.** A strict group is imported with `--unsure migrate`, and not called. A bad hook is deployed, and dropped with no call. The group's next read runs it.

**Cause,** from reading. The import leaves its migration postponed until the first call. It spares only versions that existed then, so every later hook joins the queue.

**Fix.** `import --hooks` names the versions, and the group stores just that list. Named migrations need no answer: they are [a list that only grows](../../decisions/deploys/migrations-as-a-list.md).

**Test.** "an import asks about hooks that have been replaced", in `e2e`.
