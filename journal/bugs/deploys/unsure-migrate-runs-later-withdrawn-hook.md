# After `import --unsure migrate`, an uncalled group runs a hook that was withdrawn

**Open. Found by** an independent tester (a model), working on the operator's tools.

**How it shows.** A strict group is imported with `--unsure migrate`, and not called. A bad hook is deployed, and dropped with no call. The group's next read runs it.

**Cause,** from reading. The import leaves its migration postponed until the first call. It spares only versions that existed then, so every later hook joins the queue.

**Not fixed.** No fix has been tried. The import could run the hooks at once.

**Test.** `known-issues/unsure-migrate-runs-later-withdrawn-hook` is expected to fail.
