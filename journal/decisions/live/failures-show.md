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

A socket's call had its parts only if it was timed, and [one in 16 was](../call-cost/call-timing.md). Lateness is known too late for that.
The first guess was that late calls come in runs, so the entry timed the 16 that followed each. In a district of 12 edges that explained 656 of 1,000 late calls, but only one of the last six: in calm times they come alone, and those are the ones that a player asks about.
So now every call is timed, unless it is in bulk, and 1,000 of 1,000 had their parts. That is four readings of the clock, and about ten bytes on an answer that crosses nodes. `callcost` times its calls too, and keeps its budget.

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

## Cost

The edges of that district were profiled for 15 s at 6,000 calls/s, with traces on, a config, a ban, and five functions staged. Of 61 s of samples, this entry's code and that of [the switches](config-and-switches.md) and [the stages](whole-and-staged-releases.md) had about 0.1 s, or 0.2%.
That is a dozen samples in one run, and from before every call was timed. A call that goes into the log costs 0.6 µs (`BenchmarkAdd`).
