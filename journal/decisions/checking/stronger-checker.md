# The checker holds a function with no local writes to more

## The problem

The checker allowed every causal group what [sites that ran all writes](../bounded-and-causal/causal-writes-at-the-owner.md) could do: a value that comes back, two results for one request, two calls under one ID. Once those needed local writes in a cut, it would have passed their return.

## What it now demands

A history says which functions have no local writes. The replay reads that from the cluster.

| promise | check |
| --- | --- |
| No reader goes back | Each session's successive values of a key are edges of a graph, which must have no cycle and end in the final value. This also catches two readers who see two orders |
| No write builds on a skipped run | A repeat gets the first result. The writes that read go to the strict groups' search, with each put as a write of unknown outcome, since it may be answered before it commits |
| Another call under a used ID gets 409 | No two calls succeed under one ID |
| A shared ID doesn't precede its cause | A sender that began after the first answer can't narrow the write's past |

We considered inferring the same from a history in which nothing was answered `local`. But a client library's unseen attempt may have been, so that could raise a false alarm.

It demands less in one place. With local writes, a `cas` or a take that was answered `local` has no sure result, since the run that counts may be [another](../../bugs/causal/write-builds-on-a-skipped-run.md).
That is so even if it was sent once: its site may have passed it to the owner as the cut began, and a history doesn't show that. At first we judged nothing of such a call. But every run sees all that its client knew:

| a `local` call | must | may, since the owner's run can differ |
| --- | --- | --- |
| a `cas` that swapped | leave no old value that its client knew of, unless its disk is lost | leave another value, or an old one that its client didn't know of |
| a `cas` that was refused | never show, if nobody wrote its old value or its client knew that to be replaced | show otherwise |
| a take | remove the adds that its client knew of, and none that began after its answer | remove any of the others, or none |

`TestALocalCasIsHeldToWhatAnyRunOfItCanDo` and `TestATakeRemovesWhatItSawAndNoMore` have histories for both columns.

## Evidence

A third of the simulator's seeds have no local writes, unless they deploy. There a second client uses 15% of new causal writes' IDs, for the same call or another.

| design | seeds | failed |
| --- | --- | --- |
| Sites run all writes | 300 | 30 |
| Writes run at the owner | 7,200 | 0 |

The last 6,000 of those had 8,671 shared IDs, 2,240 conflicts, and 6,218 early writes in such groups. On real processes, 100 s of `chaos` in `far-9-dense`, with the samples' local writes taken out, passed with 13,092 causal operations.

`TestAFunctionWithNoLocalWritesIsHeldToMore` has eleven histories. Each fails, passes with one answer changed, and passes as it is for a function with local writes.
