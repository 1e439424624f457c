# A call that outlasted a jump back stopped its group

**Found by** an independent tester (a model), working on the core. It came with [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md).

**How it showed.** A call that asked for `Now` was at a worker while an operator put the time back by an hour. Its strict group then answered 503, "the group has seen a later time", while `status` was healthy.

**Cause.** The gate dropped a run only for a leap ahead. The old `Now` was stored under the new era, so the group had no leave to go back.

**Fix.** A job notes the generation of its `Now`. If that has changed by its end, it is dropped as in any doubt, and runs again.

**Test.** The story "a slow call outlasts a jump back", with its mutant.

**Cost.** Calls that are running at an accepted jump run twice.
