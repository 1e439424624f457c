# Failures show

**Problem.** In a trial as a studio, every call of a method crashed. `status` said "Nothing is wrong", and 100 of 100 counted as on time. Nothing could say afterwards why one player's call was slow.

## Telling a crash from a refusal

Clients get `function_error` for both. A new code or flag would need the cluster's version, and every client would have to learn it.
But an error already had a `Trace`, which only a crash filled in, and which has always travelled between nodes. So the limits now fill it in too, and that is the test.

## Where to count

| | verdict |
| --- | --- |
| At the entry, by a map of method and version | Not built. It costs a lookup under a lock for every call, and misses timers, messages and migrations. A player also chooses the method's name there |
| In the sandbox's runner | Chosen. It already finds the method's record for each run, so this adds a comparison and an increment |

So the figures are of runs. A call that runs twice, as after a takeover, counts twice. A write that fails after its run, because its group is full, counts as `ok` there. It is `crashed` in the entry's log, and not on time.

## The log of calls

A ring at each entry takes only the calls that went wrong, so a good call pays one comparison. There is a ring for each outcome: refusals are ordinary business, and would push the rare crash out within seconds.
A player past her limit would do the same to the failures, so a caller's `overloaded` calls in a row take one place a second.

A socket's call has its parts only if it was timed, and [one in 16 is](../call-cost/call-timing.md). Lateness is known too late for that. Late calls come in runs, so the entry times the 16 that follow each.
With 1% late, that times at most 16% more.

## Traces

The entry makes the spans from the reply's timing, after the call. No context travels between nodes, so no message has changed. Only a server's `traceparent` is heeded, or a player could have all her calls traced.
The OTLP exporter links gRPC, though it speaks HTTP. The program grew from 73 to 78 MB, and `tagalong version` from 56 to 59 MB resident, of which 0.3 MB is heap. A hand-written exporter would save that, and lose retries, TLS and the standard settings.

## How it meets the rest

Nothing here is replicated or stored, and the node's state machine only passes on a run's version and ID. So the simulator has nothing new to draw.

| | |
| --- | --- |
| moves, takeovers | A count stays at the node that ran the method, and a call at its entry. The commands ask all nodes, and name the silent |
| deploys | Counts are by version, for the last few of a method. `status` names only a version in use, so a fix or a rollback ends the finding at once |
| backups, restores, feeds | Untouched. A restore's refusals are `failed` calls |
| mixed versions | A node of the release before gives no answer to the new question, and is named as silent. It has no counts, and its limits read as refusals |
| 20 million groups | Nothing is kept by group. One query brings at most 32,768 calls from all nodes, unless it is for one player |
