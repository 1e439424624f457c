# A replay fails its check beside a staged release

**Found by** a tester (a model). One of four replays failed, with a step of a rollout every two seconds and an edge of eight always out. So had one of four earlier runs, whose history was not kept.

**How it shows.** "A session was told that it had lost a write, though no sheet can have been lost".

**Cause.** The session had read at a cut-off site that held local writes, and a step then dropped those, as [any deploy may](../../../docs/guarantees.md#writes-in-a-cut). The checker allows that after a `new_era` record, but the replay never wrote one. With that record added by hand, the same history passes.

**Fix.** The replay lists the functions again at its end, and records an era for each that has a new version. A run with no deploy is checked as before.

**Test.** Those four runs again. None is in CI: the outcome needs a cut, a local write and a deploy to meet.
