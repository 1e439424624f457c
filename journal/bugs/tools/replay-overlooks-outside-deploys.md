# A replay fails its check beside a staged release

**Found by** a tester (a model). One of four replays failed, with a step of a rollout every two seconds and an edge of eight always out. So had one of four earlier runs, whose history was not kept.

**How it shows.** "A session was told that it had lost a write, though no sheet can have been lost".

**Cause.** The session had read at a cut-off site that held local writes, and a step then dropped those, as [any deploy may](../../../docs/guide/guarantees.md#writes-in-a-cut). The checker allows that after a `new_era` record, but the replay never wrote one. With that record added by hand, the same history passes.

**Fix.** The replay lists the functions as its clock starts and again at its end, and records an era for each that has a later version. A run with no deploy is checked as before.
A first version listed them before the run's own deploys were over, and took a new function for a new version.

The list doesn't say when a deploy came, so the era is dated from the start. In such a run, that function's `session_lost` from before the deploy passes too. A saved write is still required.

**Test.** `TestOnlyAFunctionThatGetsALaterVersionHasANewEra`, and those four runs again.
